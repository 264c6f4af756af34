# The reformulations, the new allocation and the short rounds together, against 0.4.0

Release builds of d8c2bbeb and 1eb5e6f4, alternately, three runs each on 32 quiet AMD EPYC cores. The entries of the single changes have the gain of each.

Both weekly models have 400,000 variables and seed 8817, which nobody had used. They are not shuffled. `shunter check` accepted every plan.

| `solve` on 32 threads | 0.4.0: gap | Now: gap | 0.4.0: median bound | Now |
|---|---|---|---:|---:|
| `consist`, 55 s | 3.35, 3.52, 3.28% | 1.89, 2.13, 1.81% | 11,393,794 | 11,507,670 |
| `rail`, 40 s | 4.19, 4.09, 3.92% | 3.96, 3.75, 3.95% | 10,108,601 | 10,112,164 |

Sixteen public models ran side by side, on 2 threads each for 30 s. A cell is the median time to the proof, or the median gap. Each optimum equals the published one.

| Model | 0.4.0 | Now | Model | 0.4.0 | Now |
|---|---:|---:|---|---:|---:|
| rail01 | 39.9% | 1.0 s | nursesched-sprint02 | 2.8 s | 2.2 s |
| bab5 | 0.85% | 3.0 s | sp98ir | 22.5 s | 19.7 s |
| ic97_potential | 0.15% | 1.2 s | swath1 | 4.0 s | 2.2 s |
| rmatr100-p10 | 1.42% | 26.0 s | dc1c | 1.13% | 1.12% |
| germanrr | 1.13% | 0.44% | mzzv11 | 4.1 s | **8.0 s** |
| seymour1 | 20.7 s | 17.1 s | neos-957323 | 11.3 s | **13.9 s** |
| eil33-2 | 13.3 s | 11.7 s | piperout-27 | 1.6 s | **1.8 s** |
| neos-1582420 | 11.1 s | 10.8 s | peg-solitaire-a3 | Solved once | **Never solved** |

The ranges of the two versions are disjoint on the first six models of the left column, and on mzzv11, whose cause is unknown. `rail` and dc1c, which no reformulation changes, have not gained beyond the noise.
Several of these models were used in tuning, so the full suite still has to show that the others are no slower.
