# A new leader promotes the learner of a revoked token

**Found by** the fix of [revoked membership changes](revoked_token_completes_replica_add.md). An admin adds a slow learner, the leader is killed, and the token is revoked. The learner then becomes a voter.

**Cause.** Only a task of the first leader knows which token added the learner, and each leader promotes a learner that has caught up.

**Fix.** `RecordReplicaAddition` commits the hash of the token before the learner's entry. Before each promotion the leader asks the state machine whether that token is a valid one of a user,
or one of the cluster's own. Otherwise it removes the learner. While the cluster version is 4, the task of the first leader remains the only check.

**Rejected.** That task on each leader: it races with the promotion. Removing each learner of an earlier leader: an interrupted `replica add` is promised to complete.

**Cost.** One more entry for each `replica add`. **Test.** `test_new_leader_promotes_learner_of_revoked_token`, with and without the revocation.
