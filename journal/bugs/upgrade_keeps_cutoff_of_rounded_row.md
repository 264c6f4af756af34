# The upgrade kept a false `cutoff` that rested on a row's rounding error

**Found by** the operator tester.

**How it showed.** The model of the case `completion_is_worse_than_presolved_bound` has a margin of 0.000001 on epoch seconds, and the optimum 0. For 0.3.0 its optimum is 499.

| Job of 0.3.0 | Its result | After the upgrade |
|---|---|---|
| `--cutoff 600` | `optimal` at 499 | Retired, and its successor finds 0 |
| `--cutoff 100` | `cutoff`, with the bound 101 | Unchanged, also after a repeated submit or local `solve` |

**Promise.** A bound passes no feasible point (A4), and `cutoff` means that no solution is within it (A15). The upgrade retires a job with
"14 digits between a row's largest term and its last decimal place".

**Cause.** `is_row_affected` in `may_have_hidden_rounding_error` (`crates/solver/search/src/stored_result.rs`) requires `is_counting || solution.is_some()`. A job whose
cutoff excludes the false optimum has no solution, so only its costs are examined, and not its rows.

**Fix.** The rows are also tested for a cutoff without a solution. The fixer had [found the same case](upgrade_keeps_bound_of_rounded_lattice.md).

**Test.** `test_upgrade_keeps_cutoff_of_rounded_row`.

**In 0.3.0.** The false result is of that version, and the advisories list its input. This version certifies it by keeping it.
