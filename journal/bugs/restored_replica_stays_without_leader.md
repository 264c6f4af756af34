# A restored replica stays without a leader, and logs no refusal (open)

**Found by** repetitions of the test suite on loaded machines, in 25 of 1,355 runs of one test. The failure of one further run and the logs of two were read.

**How it showed.** Replica 1 runs from a disk and a configuration from before the cluster grew to three, and accepts a job while the others are paused. Once they continue, it takes their term and
has no leader. For 60 s it neither joins nor logs a refusal. Replica 2 stays the leader of the others. The test ends there, so the jobs of those runs were not compared.

**Promise.** R19: such a replica is refused with the cause, or gets the cluster's jobs.

**Cause.** Not known. No fix was tried.

**Test.** `test_k16_restored_replica_diverges_after_growth` without a restart is expected to fail with `UnsettledReplicaError` only,
which is any timeout while replica 2 or 3 leads and both have their job. Replicas that join with different jobs still fail it.
