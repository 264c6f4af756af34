# `/readyz` succeeded on a replica that had missed a restore

**Found by** the developer of the fault harness's [scenario for restores](../decisions/fault-scenarios.md).

**How it showed.** A replica that was paused during a restore was ready for a moment after it resumed, with the old history on its disk. The harness counted it
as recovered. The next fault then made a majority of the disks old, and jobs were lost.

**Cause.** Readiness meant a recent heartbeat. Those of the old leader had waited in the replica's sockets. A leader without a quorum sends heartbeats too.

**Fix.** For each request, a follower asks the leader, in a Raft request, so both must have one history and admitted boots. The leader confirms itself with a quorum,
as for a read, and checks that the sender is a voter. A leader does the same for its own `/readyz`. The path needs no token, so one check runs at a time, and
the requests that wait share the next one.

**Test.** `test_readyz_succeeds_after_missed_restore`.

**Cost.** `/readyz` takes a connection and a read: 4.5 s on a follower at a round trip of 1 s, and at most 9 s. It fails on a follower whose leader has no quorum.
