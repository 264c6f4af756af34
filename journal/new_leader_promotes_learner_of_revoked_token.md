# A new leader promotes the learner of a revoked token (open)

**Found by** the fix of [revoked membership changes](revoked_token_completes_replica_add.md). An admin adds a slow learner, the leader is killed, and the token is revoked. The learner then becomes a voter.

**Cause.** Only a task of the first leader knows which token added the learner, and each leader promotes a learner that has caught up.

**Not fixed.** The token would have to be in the log with the learner.

**Test.** `test_new_leader_promotes_learner_of_revoked_token`, which is expected to fail.
