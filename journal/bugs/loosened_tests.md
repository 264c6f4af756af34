# Tests that had been loosened

A fixer who had written none of these changes compared each test with its earlier form.

## Since 0.3.0

| Test | Change | Now |
|---|---|---|
| `test_long_row_explanations_block_thread` | `--gap 1e-6`, with which the job can end before the slow conflict | Stricter. `test_long_row_explanations_outlast_job` adds equations for which the search finds no solution, and fails on 0.3.0 in 9 of 9 runs. With slacks in them it failed in only 5 of 6, since an incumbent changes the search. The plateau at the last unit is no hang: without a gap, 24 of 24 seeds were optimal after 10 to 37 s. |
| `check_queue` | Exempted every older job with `after` | Exempts only a newer job that may have started while the older one waited. The first form cannot return, because such a job rightly stays `running`. The new `check_releases` requires that the wait ends within 30 s of the predecessor, unless a fault delays it. Both have doctored histories. |
| `test_smaller_gap_changes_default_penalty` | Inferred the restart from the gaps | Also observes it: on a copy of the directory, the same gap without search time opens the root again. |
| `commit_marks.rs` | No longer asserted the mark in memory after damage to its file | Restored as `received_mark_outlasts_the_damage_of_its_file`, which also requires that the next reply repairs the file. |

## Between d1d5aa71 and 0.3.0

| Test | Change | Verdict |
|---|---|---|
| `round_trips.toml`, a penalty of 1e10 | A fixing could gain 40,000 | Restored by 17896d84. The field that allowed it is gone. |
| `test_broken_worker_fails_job.py` | A preloaded thread limit replaced `--as=3000000000` | As strict: the assertions are unchanged, and that limit no longer breaks a worker. The same limit with 256 threads is now a case of `test_search_aborts_under_address_limit`. |
| Three `test_audit_refutes_*` | Accept the exit code 3 | As strict: at d1d5aa71 an undecided claim exited with 0, which they accepted. The 5 of 21 exports with that code are undecided by HiGHS. |
| `test_audit_refutes_extreme_coefficients` | `--feasibility-tolerance 0` | Restored: it checks the export of the default solve too. |
| `test_branches_on_sums_are_confirmed` | Tries further models | As strict. It retries only its precondition, within the same timeout, and asserts once. |
| Two block tests of `crates/solver/decompose` | A count of work replaces the deadline of a sub-MIP | As strict. The assertions are unchanged, the count follows from the deadline that the source sets, and a missing one panics. |
| 14 files on upgraded jobs | Deleted | Their behaviour, continuing the tree of such a job, is gone. `test_retired_jobs.py` requires of their data directories that the plan is kept and that the successor has the result of a new job. `test_smaller_gap_changes_default_penalty.py` has its test of a new job again. |
| The numerical tests | Data, with the canonical model's values | Not comparable, because the [definition of the answer](../decisions/canonical-model.md) changed. Where `check` now accepts a closed depot that ships, the case requires the row among `canonical_violations`. The deleted tests were not compared one by one. |
| `amplified_violation_replaces_shortfall` | No expected objective | Restored by 5cd90d3b, with the same value. |
| `test_default_penalty_delays_stop` | Also accepted `cancelled`, which a stop after the LP gives too | Stricter. The process has to exit within 5 s of processor time, with the level unproven. The LP takes over 25 s. |
| `test_local_solve_killed_in_cgroup` | None | As strict: it still requires a solution and a bound within the limit. The tree's wait for memory has [its own test](k23_tree_waits_for_memory_without_reason.md). |
| `test_worker_churn_stalls_rail` | New, with `--isolated` | Not loosened. Its lifetimes in processor time would never end a lender, so churn with lending needs another test, which does not exist. |
| Six tests of PuLP and Pyomo sides | A refusal replaces the right optimum | As strict against a wrong answer: each requires the refusal of that row, and the optimum under `--control`. The optimum [cannot return](../decisions/ambiguous-input.md), because the same numbers reach the plugin from a model with another one. |
