# Fixing all columns of a long row was quadratic

**Found by** a run of the model shapes at a million nonzeros, after the fixes of the other loops.

**How it showed.** On `partition_in_two`, one thread stayed in `try_fix_column` for all 24 s of its stack samples. On `salesman` and
`quadratic_assignment`, the detection of blocks still ran 3 s after the job.

**Cause.** A row with one unbounded term is propagated after each fixing, with a pass over all its terms. Six heuristics fix all columns in turn, and
most of them do not poll. The detection had no poll between its 24 levels.

**Fix.** In `try_fix_column`, passes over rows of more than 1,000 entries have a budget of 50 million entries, which each fixing raises by 1,000.
Beyond it, such a row only refuses a fixing by its incremental slack, and no conflict is learned from that. The detection pauses after each level, and
a later task continues it.

**Cost.** Beyond the budget, a heuristic sees the implications of long rows later.

**Tests.** `fixing_all_columns_of_long_rows_takes_linear_work`, which counts entries, and `tests/regressions/shapes`.

**Also found.** On `regression_lp`, the rational tableau converted a million entries after `cancel`, without a poll. It now polls every 20,000 entries.
On `stocks_with_budget`, fixings with long propagations outlasted `cancel`, at 1,024 fixings between two polls. The four loops of the search crate are now
`try_fix_columns`, which counts and polls by visited entries, and ends at 200 million of them plus 4,000 for each fixing.
