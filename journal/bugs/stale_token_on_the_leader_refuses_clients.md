# A leader with an outdated token refused all clients

**Found by** the operator tester, with [`stale_credential_on_one_replica_blocks_clients`](stale_credential_on_one_replica_blocks_clients.md).

**How it showed.** One replica had kept its old `api.token`. Once it won an election, every command ended as `unauthorized`.

**Cause.** Only the leader answers clients, and elections ignored the token.

**Fix.** The leader asks each boot of a peer for the hash of its token, and each follower asks its leader. A leader hands over if a majority of the voters
shares another token. It still votes and replicates. Without such a majority nobody hands over, so the leadership cannot circulate.

**Tests.** `test_stale_token_on_the_leader_refuses_clients`, and `test_rolling_restart_replaces_token` in the same file.

**Cost.** One more request between replicas. An earlier build closes that connection, so its token counts as unknown.
