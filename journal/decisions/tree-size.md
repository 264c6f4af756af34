# The tree-size estimate, restarts, and probing on many machines

**Problem.** Restarts followed the closed fraction of the gap alone, and 256 cores were only 8 to 13 times faster than 8.

## Where 128 cores spent their time

One run each, before kernels ([node-selection.md](node-selection.md)). Seconds from submit:

| Model | First nodes | Last restart | Proof | Thread time: search, heuristics, racing, waiting |
|---|---:|---:|---:|---|
| nsrand-ipx | 3 to 4 | 6.8 | 7.8 | 24%, 54%, 5%, 10% |
| sp98ar | 4 to 5.6 | 11 | 17 | 35%, 40%, 15%, 7% |
| blp-ar98 | 3.5 to 5 | 34 | 39 | 42%, 41%, 11%, 3% |
| ic97_potential | 1 | 7.1 | 19 | 74%, 19%, 1%, 1% |

Waiting, which includes ramp-up and ramp-down, is about a second. The serial parts are the first cut loop, a merge of 1 to 1.5 s, and
above all the wait for the optimum: blp-ar98 kept one incumbent for 17 s.

Three faults showed on the way:

- A racer restarted its pool for its settings and kept them for the whole job. A quarter of the racers thus branched with reliability 1.
- The gain of a root was measured from the weakest root of any process, which restarted nsrand-ipx one objective step before its end.
- The race after a restart lasted 8% of the job's age. It is now 2%, which was not measured by itself.

## The estimate

The bound gains about the same with each doubling of the time. That needs only the job's bound, which every process has, where
a tree weight or a sum of subtree gaps needs all leaves. At half time of 80 finished one-thread runs with the optimum as a cutoff,
the estimated total was 1.33 times the true one (median; 0.9 to 3.1 for 80% of them). A poor incumbent inflates it without limit.

| Restart rule | Result |
|---|---|
| Whenever 30 times the age remains | Ratio 1.09 ± 0.11 against 1.03 ± 0.10 without; 21 models, 4 threads, 45 s |
| 10 times the age, after 12 s | icir97_tension: bounds 6,365 to 6,366 after 80 s, against 6,361 to 6,371 |
| 16 times the age, and 70% of the gap | Restarted trento1 and blp-ar98 on 128 cores within 7 s of their ends. The old tree's bound had looked like a stall. |
| **100 times the age and half of the gap; or a stall** | Taken, without a measured gain. bab5 once gained 15 of a gap of 286 in 100,000 nodes. |

## Probing the root in shards

LP probing of every column fixes 20 to 43% of those that reduced costs leave, on nsrand-ipx, blp-ar98 and sp98ic, and over half of
those lie in the quarter with the highest reduced costs. On one thread it did not shorten the tree. So it runs only in a job of several
processes, for at most 0.4 s of work per thread and generation.

Seconds on 4 x 8 threads, by seed:

| Model | No probing | Probing | And the slow separators in generations |
|---|---|---|---|
| nsrand-ipx | 9.1, 9.1 | 10.5, 6.8 | 9.3, 6.9 |
| bab5 | 9.1, 11.6 | 10.6, 11.5 | 11.3, 10.2 |
| sp98ar | 43, 39 | over 50, 33 | 44, 29 |
| blp-ar98 | 45 | over 50 | 48 |
| icir97_tension, gap at 50 s | 0.072% | 0.078% | 0.003% |

Probing gains nothing at this size, where it borrows a quarter of the threads. It stays because its threads are capped at 32, so its
cost vanishes on large clusters; its gain there is not measured. The separators divide the nodes of the line planning models by 1.5 to 3.5.

## Bounded memory

neos-3046615-murg on 2 threads with `--memory-limit 400MiB` keeps 110,000 open nodes, and passes raise its bound from 599 at 30 s
to 774 at 360 s. But the worker reached 1,000 MB, because local roots ignored the limit. With their budget cut while memory is low, it
stayed at 330 MB for 180 s, with the same bounds.

## Left

Eight one-thread processes need over 60 s for timtab1, and one process of 8 threads 13 s. The former never run the slow separators.

The stall rule does not rescue bab5 on 8 threads. In three runs the bound was near -106,710 within 23 s, and the tree then closed only a
quarter of the remaining gap, so the rule never applied. A run whose root reached -106,650 ended in 12 s.

icir97_tension stays slower than in 0.1.0, which takes about 4 times as many nodes per second. Its bound after a fixed time varies widely
with the seed, and varied little without the conflict score ([node-selection.md](node-selection.md)). The cause is not established.

## A root that has outgrown its tree

bab6 searched 890,000 nodes under an outdated root, and ended 3 s after a restart. In a job of several processes, a root that had only shrunk, or closed under 15% of the gap, never restarted the tree.
Now it does once the tree leads it by no more than at a quarter of its age, because a new tree would catch up in that time. The rule has unit tests, and has not been measured on whole jobs.
