# A solution whose fixed value has moved beyond its bound could not be fixed again

**Found by** the tester of the late solver fixes, in 1 of 5,623 round trips through `--fix`.

**How it showed.** With `--feasibility-tolerance 1e-6`, a job moved the fixed value 1.888889 to 4.99e-7 beyond its bound of 1.8888888888888888. With `--fix` of its solution, it is `infeasible`, although `check` accepts that file.

**Promise.** docs/user/guarantees.md, Fixed values: a job's own solution file can be fixed again. Version 0.3.0 has the bug too.

**Cause.** The file omits its zeros, because `misses_side_by_rounding` (crates/solver/search/src/completion/accuracy.rs) tested only rows. The moved value is long, so its bound gets an allowance of only 1e-8.

**Fix.** `build_fixed_problem` also derives the bounds from those of the model file, and the writer lists the zeros if a continuous value violates one.

**Test.** `test_solution_with_fixing_beyond_bound_cannot_be_fixed`.
