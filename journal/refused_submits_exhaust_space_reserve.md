# Refused submits use up the space reserve

**Found by** the recovery tester.

**How it showed.** On full disks, a script repeated its submit. After 4,102 refusals no space was left, and `delete` got `no_quorum`. Another process that keeps writing has the same effect.

**Cause.** Each refusal is committed, so that all attempts with its request id get the same outcome. That takes about 250 bytes of the [released reserve](all_disks_full_prevent_delete.md).

**Open.** No fix was tried, for lack of time. The leader could refuse such writes with a transient error, which needs no entry. Nothing is lost, and the cluster continues once the operator frees space.

**Test.** `test_refused_submits_exhaust_space_reserve`, which is expected to fail.
