# Two tests of processor time once failed in CI

Neither failure's output or commit was kept, and neither repeats with the present code. These are the measurements of the search for their causes, with debug builds on a loaded machine. No limit was changed.

**`test_unbounded_relaxation_never_ends`** allows 2.5 times the processor time of a reference solve. The two are unrelated searches: the reference finishes a tree of 1,846,577 nodes, and the other solve spends the
fixed work limit of the root's search for a feasible point. So a faster tree raises the ratio, and so does a change of the load between the two solves.

| Share of a single thread for the root | Reference | Without the bound |
|---|---|---|
| 75% | 22.4, 23.5 and 26.7 s | 37.7, 41.5 and 44.8 s |
| 60%, as before commit dafcf7d7 | 21.4 and 22.9 s | 38.8 and 44.9 s |

Equal work varies by 20% in processor time, and the ratio is 1.4 to 2.1. A load that begins between the two solves is the likely cause, but was not shown to reach 2.5. [A fix](binary_model_with_ray_is_undecided.md) has since lowered the ratio to 0.5.

**Wrong guess.** Commit dafcf7d7 looked like the fix. Undoing it changes nothing beyond that spread.

**`test_total_cost_variants_ruin_large_bound[bound]`** allows 80 s. It took 15 to 19 s in six runs, five of them at once on two cores, so a shortage of cores does not explain the failure.
The code of that time explains it. On two threads, the dives kept the first-order relaxation from ending a round, so the first bound came only after about 30 s of wall time.

| Commit | Runs | Processor time, in s |
|---|--:|---|
| bc541b67, before the fixes for that CI run | 19 | 41 to 80.2, median 59 |
| ac44e003 | 3 | 47 to 62 |
| 8d406eb4, two commits later | 3 | 11 to 12 |

One of the 19 reached the limit, and passed only because its bound arrived before the stop. So 57c3fa3e and 8d406eb4, which slice threads by credit and give the relaxation a standing claim,
fixed it, before 0.3.0. The test for that is `endless_tasks_share_fewer_threads_than_there_are_claims`. The commit that CI ran is not known, so this is the likely cause and no proof.

**Wrong guesses.** The present code stays below 14 s if it is paused for 80 to 94% of the time, or if one search thread shares its core with ten busy loops.
