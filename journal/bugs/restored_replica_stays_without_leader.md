# A restored replica stays without a leader, and logs no refusal

**Found by** repetitions of the test suite on loaded machines, in 25 of 1,355 runs of one test. The failure of one further run and the logs of two were read.

**How it showed.** Replica 1 runs from a disk and a configuration from before the cluster grew to three, and accepts a job while the others are paused. Once they continue, it takes their term and
has no leader. For 60 s it neither joins nor logs a refusal. Replica 2 stays the leader of the others. The test ends there, so the jobs of those runs were not compared.

**Promise.** R19: such a replica is refused with the cause, or gets the cluster's jobs.

**Cause.** The stall did not repeat in about 500 runs of a release build. A debug build failed in 2 of 189, each time with an assertion of openraft: it was to apply 18 entries of a log of 6.
openraft keeps the commit of every append, also of one that it rejects, and takes the lesser of that and its own last log id. Log ids compare by term first. Once the restored replica has led alone in a later term,
the other leader's commit is the lesser one, although its index is beyond the log. In ordinary Raft every later leader has that entry. The logs of the first failures are gone, so that they had this cause is an inference.

**Fix.** `limit_leader_commit` passes on only a commit that the replica's log has, or gets from that request, as the Raft paper prescribes.

**A race in the test.** In one run it took the moment just after the pause for a joined cluster: replica 1 still led alone, and the others were ready but had no leader. It now also waits until the cluster's status has every replica as healthy.

**Tests.** `test_k16_restored_replica_diverges_after_growth`, and `commit_never_passes_the_entries_that_the_log_will_have`.
