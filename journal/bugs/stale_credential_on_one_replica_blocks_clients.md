# One outdated credential file blocked the clients

**Found by** the operator tester.

**How it showed.** With an outdated `api.token` on one follower, up to half of the commands ended as `unauthorized`. With an outdated `ca.key`, the replica joined, and
no client got an answer once it was the leader.

**Cause.** The search for the leader ended at the first refusal of any replica. A replica signed its HTTPS certificate without checking it.

**Fix.** Both clients end the search only once a majority has refused the token. A replica verifies its certificate against `ca.pem`, or does not start.

**Tests.** `test_stale_credential_on_one_replica_blocks_clients.py`.

**Not chosen.** Refusing a replica with another token, which would split a cluster whose token is replaced in a rolling restart. As the leader, it
[hands over](stale_token_on_the_leader_refuses_clients.md).

**Cost.** With a wrong token and no majority that answers, `unauthorized` takes 8 s.
