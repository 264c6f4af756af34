# The audit checker's lattice arithmetic merged or skipped points

**Found by** the operator tester.

**How it showed.** `refinement 1 prunes at 30000000000.75, but only 30000000000.75 is justified`, for costs with cents.

**Cause.** The slack of rounding up was 1e-12 of the value, which exceeds a cent from 1e10 on. The point after `--cutoff` was found with
a tolerance that could pass a point.

**Fix.** The slack is the rounding error of the value and a millionth of a step, and none for integers below 2^53. A lattice whose points
`f64` cannot separate is ignored. Claims end at the first point beyond `--cutoff`, which the solver compares without a tolerance. The
solution's objective is computed from the decimal data, and a count that overflowed is undecided if its job has failed.

**Tests.** The one of `tests/regressions` with this name, and `test_one_step_is_detected_in_a_large_objective`. Of 3,000 random small models with
random job options, the checker refuted only the overflowed count, before that last change.
