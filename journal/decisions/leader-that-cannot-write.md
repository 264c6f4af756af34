# Leaders that cannot write, and elections that cannot finish

| Name | Found by | How it showed | Cause | Fix |
|---|---|---|---|---|
| `stalled_leader_disk_stops_healthy_cluster` | The stress tester | The solve and all submits hung, and every replica reported healthy. | Heartbeats and commits need no disk on the leader, but every blob does. Nothing watched it. | A disk operation that lasts 10 s marks the replica. As leader it hands over, and its pending blob writes fail. |
| `stalled_follower_disk_hides_quorum_loss` | The history tester | With one follower down and the other's disk stalled, `submit` hung and the time limit ran. | The follower answered heartbeats without its disk. | A marked replica answers no append or heartbeat, so the leader loses its quorum. The first 10 s still count for the time limit. |
| `slow_leader_link_blocks_all_writes` | The guards tester | With a round trip of 400 ms, no write ended. | Proposals waited, without a limit, for an acknowledgement younger than 400 ms. Its age includes the round trip. | After a second, 700 ms suffice. Beyond that the leader hands over after 5 s; see also `slow_links_refuse_all_writes.md`. |
| `slow_voter_disk_prevents_election` | The history tester | With an `fsync` of 2.5 s in the remaining majority, terms rose for ever. | The election timeout is fixed, and a vote's timeout was capped at 2 s. | From the third term without a leader, the wait before a campaign doubles. A vote may take 60 s, and no campaign starts while the last one awaits replies. The wait for a barrier entry grows likewise. |
| `leader_without_quorum_blocks_election` | The history tester | With one of five down and the leader cut from two, the connected majority elected nobody. | The leader's heartbeats renewed the lease of the third follower, which then refused to vote. | Such a leader suspends its heartbeats for 3 s at a time. openraft's own setting for this starts when the lease expires, which a slow link causes at every heartbeat. |
| `open_file_exhaustion_stops_coordinator` | The replication tester | 1,200 idle connections stopped the leader with a "storage failure". | The log is opened for each write, any error was fatal, and connections could take every descriptor. | Connections leave the last descriptors free. A failed `open` for lack of one is repeated, since forwarded API requests use another connector. |

Stopping a replica with a stalled disk would have been simpler, but would also stop a single replica or a whole cluster whose disks are only slow. So a leader hands
over only if the others form a majority whose disks respond. The deterministic test of the slow link then found a second limit: a read waited only 750 ms for a
confirmation that can take two round trips. It now waits 1.5 s. On real connections the handover still failed (`slow_leader_cannot_hand_over`, found by the
operator tester): its polls needed a TLS handshake within 2 s. A leader with a slow link now judges its followers by their heartbeats.

Each has a test of its name in `tests/regressions`. `crates/cluster/replication/tests/cluster/slow_replicas.rs` runs all but the last in virtual time; it raises the round trip
in steps, because a jump causes an election that hides the bug.

Cost: after three failed terms, a replica may wait about as long again before it campaigns. In virtual time, a failover took 10 s with one `fsync` of 1.2 s in the majority, 31 s with
one of 2.5 s, and 67 s with two of 3 s. A read on a leader that has just lost its majority fails after 1.5 s instead of 0.75 s. A majority whose every `fsync` takes over 10 s loses its leader at each write.
