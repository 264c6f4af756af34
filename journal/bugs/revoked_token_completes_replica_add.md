# A revoked token completes a membership change

**Found by** the history tester. `POST /v1/replicas` whose body followed `token revoke` made the replica a voter.

**Cause.** The token was looked up when the headers arrived. The ledger authorizes other writes again, but the membership is not in the ledger.

**Fix.** The leader checks the token before each step of an addition or a removal. Before the first step the reply is `unauthorized`. Later it is
`outcome_unknown`, since an entry may be in the log. Ending the request is not enough, because the leader promotes a learner by itself. So a task
that outlives the request removes the learner if the token ends first.

From cluster version 5 on, [the ledger has that token](new_leader_promotes_learner_of_revoked_token.md) instead. **Cost.** None known.

**Test.** `test_revoked_token_completes_replica_add.py`: a delayed body, and a slow learner with and without its client.
