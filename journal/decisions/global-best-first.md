# Best-first order across workers

**Problem.** On 512 cores, 73,215 nodes of dc1c gave the bound that 32 cores have with 2,000. The machines were 95% busy and had no long tail.
The suspects were a hasty top of the tree, the loss of bases and local cuts when a leaf moves, the depth of the best path, and workers that are busy with nodes which the bound does not wait for.

## What limits the bound

| Suspect | Experiment | Loss |
|---|---|---|
| Lost bases and cuts | One thread, 80 s; a quarter of the tasks start without their hint | dc1c 0.308% instead of 0.295%, germanrr 0.305% instead of 0.302%: at most a factor of 2, at a rate that no cluster has |
| Luck at the top | Six one-thread trees of dc1c from one root, with similar settings | The gaps after 8 s spread by 0.008 points and after 60 s by 0.004, where a doubling of the time gains 0.022. The best of 32 tops would gain about 15% |
| Depth of the best path | Emulated, 512 threads on one frontier | 12% |
| **Workers on the wrong nodes** | Emulated, 64 workers with 8 threads | **A factor of 14 to 27** |

The emulation runs the real leader and the real worker sessions on paused time. Its nodes take 0.4 s, their bounds fall with the logarithm of the subtree's size, and the tree is far too large to finish.
The measure is the share of the cluster's time in nodes below the final bound, which any search has to evaluate. Earlier emulations had measured only busy threads, on trees that finish, where every node is needed.

The leader was meant to push better leaves to busy workers. But it collected only to refill the reserve of its pool. After the ramp-up that reserve held two bundles that were worse than every worker's best node,
so nobody took them, and no leaf moved again: 350 leaves in a minute, all of them in the ramp-up. Each worker stayed in the subtree that it had got first.

## Design

A worker reports the bound that it searches next, and that of a backlog. The leader pairs the lowest backlog with the highest next bound, as long as the former is below the latter.

| Option | Verdict |
|---|---|
| A central queue | A commit and a lost hint for each node |
| One horizon for all workers, above which they count as idle | Needs a quantile of all frontiers, and a scale for its hysteresis. Not built |
| **Pairs by rank** | Ranks need no scale. The distance between the two ranks is the hysteresis |

Emulated shares of needed nodes, two trees each, and the share of the nodes that start without a hint:

| Workers x threads | Seconds | Before | After | Without a hint |
|---|--:|--:|--:|--:|
| 1 x 512 | 60 | 0.88, 0.88 | | 0 |
| 4 x 8 | 60 | 0.39, 0.45 | 0.91, 0.93 | 6% |
| 64 x 8 | 30 | 0.03, 0.06 | 0.70, 0.73 | 9% |
| 64 x 8 | 60 | 0.03, 0.06 | 0.85, 0.88 | 8% |
| 256 x 1 | 60 | 0.01, 0.03 | 0.82, 0.86 | 34% |

That table is from the first version, which had two faults. A push emptied the reserve, whose refill is half of a frontier and was pushed at once again: a million moved leaves on 256 workers. Now only a demand refills what a push took.
And a backlog of twice the threads is too short for one thread: with 24 such workers a quarter of the nodes moved. It now has three more nodes.

`SHUNTER_CLUSTER_SHAPE=64x8 cargo test -p shunter-emulate --test cluster workers_search -- --nocapture` repeats the measurement.

## What remains

- A moved leaf costs about three nodes of dc1c, and loses the local cuts of its ancestors. Those are 0.25 to 2.7 MB, so they would have to travel between peers, not through the leader.
- The best path has about three levels for each doubling of the tree. So no cluster reaches the bound of 32,000 nodes in less than 45 node latencies, which are 0.3 s on dc1c and 0.7 s on germanrr.
- Racing whole trees in groups, and probes across processes, were not built: the luck at the top is worth 15%, and four times the candidates save 15% of the nodes ([first-order-probes.md](first-order-probes.md)).
- The ramp-down with thousands of workers was not measured again. Balancing stops while demand is frequent.
