# wrong_optimum_uncertified_bound, false_infeasible_ray, wrong_optimum_huge_value

**Found by** the tester of the known issues. The fallback itself was documented, with its counter `uncertified_bound_count`.

**How they showed.** A model of 3 columns and 2 rows with the coefficient 0.6666666667 ended as `optimal` at 100 instead of 0. A feasible model was
`infeasible` once the rows of a ray had over 2,000 nonzeros. A bound written as -9.2e18 gave a wrong optimum.

**Cause.** If no floating-point certificate reached its target, `Simplex::certify` ignored reduced costs within the dual tolerance on columns without a
near bound. Such a bound got no exact check. A ray got one only up to a size, for a sample, and an interrupted check counted as a proof.

**Fix.** The fallback is gone. `exact/multipliers.rs` corrects the multipliers in rational arithmetic, so that the doubtful reduced costs are exactly 0 or have a
usable sign. The ordinary certifier then evaluates the rounded result, with one more ulp of error for each multiplier ([an enclosure](lp_with_free_columns_fails.md) is tried first). So the bound is valid whatever the correction
returns. If it falls short, the node stays open and is split, and a leaf with fixed integers goes to the rational simplex method, as before.

| Option | Result |
|---|---|
| Verify the basis with the existing rational tableau | Not tried on Netlib: it computes every nonbasic column, and reaches its work limit on dense LPs of 110 rows. It remains the second step for the rows of a ray. |
| A smaller dual tolerance | Hides the three cases, and is not sound. |
| An interval enclosure of the duals | Not built. It cannot show that a reduced cost is exactly 0, as on both halves of a split free column. |
| Solve only for the doubtful columns, by sparse elimination with a free choice of rows | Chosen. All 48 Netlib LPs are certified without presolve; 10 needed the fallback before. |

A failed correction makes the next attempts of that LP be skipped, in proportion to its work. That is sound, because a skipped attempt prunes nothing.

**Tests.** The three tests of these names. `crates/solver/relax/tests/near_parallel_rows.rs` compares with the rational simplex method, and fails without the fix. Of 30,000
seeds, no bound passes the optimum, and all 24,526 results with exactly parallel rows are certified. `exact_oracle.rs` no longer allows a tolerance.

**Cost.** One run each on a loaded machine, with one thread: brandy 0.03 s before and after, perold 0.19 and 0.30 s, pilot4 0.15 and 0.28 s. These are the only
Netlib models that used the fallback after presolve. No status changed on the 48 models.
