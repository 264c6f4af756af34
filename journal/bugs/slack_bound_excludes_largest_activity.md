# The bound of a slack excluded the largest activity

**Found by** the core tester.

**How it showed.** A shift has 460 / 60 hours, and a driver works at most 6: `7.666666666666667 shifts <= 38` with `--relax-rows`. With a penalty, the job
is `optimal` at 2,406.67 instead of 1,960. If all 6 shifts are needed, it is `infeasible`, and names the relaxed row. With a bound of 7 both are right, but
`--fix` of that job's own solution is `infeasible`.

**Promise.** A reported optimum is the optimum, `infeasible` has no tolerance, and a job's own solution can be fixed again.

**Cause.** `bound_excess` in `crates/solver/reformulate/src/bounds.rs` calls its sum exact if each *product* is an integer in binary64. 6 times 7.666666666666667
rounds to 46, but is 46.000000000000002. The slack gets the upper bound 8, which excludes the point with every variable at its bound.

**Fix.** The sum is exact only if each product is, in decimal arithmetic. Otherwise it gets its error bound, as a fractional sum does.
A model whose products are exact keeps its bounds. `bound_slack`, the other sum of such terms, always adds its error.

**Version 0.3.0** is right if the row has an allowance, because it charged from the canonical side, which is then no integer. Both versions give an indicator on that row a big-M that is too
small under `--feasibility-tolerance 0`: 2,400 instead of 1,800.

**Test.** The case of this name, `slack_bound_excludes_fixed_value` and `big_m_excludes_largest_activity` in `tests/numerics/cases/relaxed_rows.toml`.
