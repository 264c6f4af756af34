# `replica check-stop` allows a second stop

**Found by** the operator tester. For 1.5 s after one replica of three had exited, the check passed for another, whose stop paused the cluster.

**Cause.** It counted the leader's last heartbeats.

**Fix.** The leader polls the replicas for this request. A replica that has got SIGTERM says so, because `systemctl reload` returns before it has exited.
It is a query of `GET /v1/cluster`, so a leader of 0.3.0 still answers during a rolling upgrade, from its heartbeats.

**Limit.** A check reserves nothing, so two that precede both stops both succeed. A reservation would refuse the next check after one that no stop followed.

**Test.** `test_check_stop_allows_second_stop.py`, with SIGTERM, SIGKILL and SIGSTOP. **Cost.** One poll, which takes up to 2 s for a silent replica.
