# Leads on progress that gave no bug

All runs used debug builds on a loaded machine.

## How near the slow tests come to their limits

| Test | Processor time, in s | Limit |
|---|---|---|
| `test_total_cost_variants_ruin_large_bound` and its four other variants, 184 runs | 7 to 21 | 80 |
| `test_free_event_times_weaken_large_bound`, 28 runs | 17 to 37 | 100 |
| `test_change_penalty_leaves_rail_model_without_bound`, 2 runs: the first plan, and the proof of infeasibility | 27 to 52 | 300 |
| The same: replanning | 6 to 17 | 100 |
| The same: relaxed rows | 107 to 152 | 300 |
| `test_short_lived_workers_never_start_window_tree` | At most about 200, from 98 s of wall time on 2 threads | 360 |

The last two rows are rules in wall time on 2 threads: 70 s for the first level, and 90 s until the window tree. A slower processor adds only to the few seconds after them.
No run had a heavy tail. The [failure of the first test](two_ci_failures_without_a_cause.md) goes back to an earlier allocation of threads.

## A sub-MIP of first-order rounding that counts no work

The lead had no model. 39 public models with 4,000 to 24,000 rows ran for 20 s on one thread, which logs its allocation after each 0.5 s of counted work. Four of them called that heuristic, 10 times in all.
Their longest pause between two lines was 6.2 s of wall time, and ended with a task of the relaxation. Not reproduced, and not refuted.
