# Refused submits use up the space reserve

**Found by** the recovery tester.

**How it showed.** On full disks, a script repeated its submit. After 4,102 refusals no space was left, and `delete` got `no_quorum`. Another process that keeps writing has the same effect.

**Cause.** Each refusal is committed, so that all attempts with its request id get the same outcome. That takes about 250 bytes of the [released reserve](all_disks_full_prevent_delete.md).

So does any other repeated write, such as the `delete` of an unknown job.

**Fix.** While no majority has space and the log exceeds 16 KiB, the leader proposes only what leads to free space. Any other write gets the stored result of its
request id, or else `no_quorum`, which needs no entry because it promises nothing about other attempts. The field `is_out_of_space` makes both clients stop
retrying. They still report `outcome_unknown` if an earlier attempt may commit.

**Tests.** `test_refused_submits_exhaust_space_reserve.py`.

**Cost.** In that state, `update` and `resume` are refused too, and a write that is invalid gets `no_quorum` instead of its own error.

**Still open.** Another process can take the released reserve (`test_other_process_takes_released_reserve`). Preallocating the log would not be enough:
a start and a snapshot replace their files atomically, which needs free blocks. Nothing is lost, and the cluster continues once the operator frees space.
