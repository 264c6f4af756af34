# A leader with slow syncs hands over

**Problem.** With 8 s for each `fsync` on the leader, the followers still committed entries in 33 ms, so every health check passed. But the leader stores
each blob first. In 40 s of a rail solve, 2 blobs reached a follower, against 9 with a normal disk.

| Option | Verdict |
|---|---|
| Lower the 10 s after which a disk counts as stalled | Replicas with equally slow disks would pass the leadership around, or count for no majority. |
| Watch the commit latency | It does not rise. |
| **Compare sync times with the followers** | Chosen. |

Each replica reports the times of its last three small syncs. The leader hands over if its fastest took 0.5 s or more, and 8 times as long as the
slowest of a majority. That order is strict, so a successor with the same disk never hands back. The followers are polled only above 0.5 s.

**Result.** In one run of the same check, 7 blobs against 10. Three syncs of 8 s pass before the handover. A leader that is short of processor
time is not compared.
