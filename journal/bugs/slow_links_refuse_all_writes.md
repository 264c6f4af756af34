# Slow links between all replicas refused every write

Found by the developer who fixed `slow_leader_link_blocks_all_writes`. With a round trip above 0.7 s on all links, no leader could write and a
handover changed nothing. From 0.67 s on, no new connection succeeded either, so there was no election and no restart.

## Cause

openraft refuses a write unless a quorum has acknowledged a heartbeat that was sent within its lease. That lease is `election_timeout_max`, 750 ms here,
and it is also the fixed part of a follower's election timeout. A connection takes three round trips, and had 2 s.

## Fix

- openraft's lease is 1.75 s, and its election timer runs only on a leader, to end a failed handover. `elections.rs` has the timer, the pre-vote and the
  followers' lease. On fast links their times are unchanged. They grow with the measured round trip, which each Raft request carries to the follower.
- Connecting may take 4.2 s. A second attempt starts after 2 s, so a healed partition is noticed as soon as before. A poll keeps its 2 s unless the link is
  known to be slow, since an override waits for each silent replica in each round.
- A leader hands over for slowness only if its links were fast earlier in its term. Otherwise the leadership would move every 5 s.

The first version of the timer kept running while Raft synced a vote. With an `fsync` of 4 s it queued one campaign after another, and
`majority_with_slow_disks_elects_a_leader` failed in one of 84 runs. The timer and the pre-vote now wait for that sync, as openraft's did.
That test's slowest failover went from a median of 121 s to 57 s of virtual time, and its maximum from 157 s to 58 s (62 and 76 runs).

Reads are confirmed by a quorum and never by a lease, so no answer depends on these times.

## The limit that remains

The round trip must stay below 1.4 s, and the documents say so. Some limit has to exist: every command promises to end within 10 s of losing the
quorum, so a quorum that is slower than that cannot be told from a lost one. A read may queue behind a heartbeat, so it needs two round trips
within its 3 s. Above the limit a leader refuses, says why and hands over, as it did above 0.7 s.

## Not chosen

| Option | Why |
|---|---|
| A larger `election_timeout_max` alone | Every ordinary failover would take up to 3.5 s instead of 1.5 s. |
| Acknowledging a heartbeat before its reply | Reads are confirmed by the same acknowledgements. |
| A slower clock for openraft | Its clock is global, and its instants are also compared outside its tasks. |

## Tests and cost

`test_slow_links_refuse_all_writes` on real processes. `cluster_with_slow_links_writes_fails_over_and_restarts` runs 0.72 to 1.3 s in virtual time, with a failover,
a rejoin and a full restart. Two tests pin what must not change, and pass before and after: a failover on fast links ends within 1.6 s, and a follower that is cut
from the leader starts no election.

A handover whose target fails ends after up to 1.75 s instead of 0.75 s. Above a round trip of 0.33 s a failover starts later, at 1 s after 2.55 to 3 s.
