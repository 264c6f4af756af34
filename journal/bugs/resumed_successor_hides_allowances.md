# A resumed successor reported no allowances

**Found by** the operator tester.

**How it showed.** Its status lacked `allowance_names`, although allowances had retired its predecessor.

**Cause.** It kept the summary that 0.2.0 had stored.

**Fix.** The allowances in the summary are listed from the successor's own model, by the function that a submit uses.

**Test.** The assertion on `allowance_names` in `crates/cli/tests/end_to_end/converted_cluster.rs`.

**Cost.** None.

**A later regression.** `may_be_normalized` took every fractional row of integer variables for one that 0.2.0 may have changed, so `resume` refused the job with `0.333333 x >= 1`,
and blamed logical constraints. 0.2.0 moved a side only beside coefficients of at most 5 decimal places, and a row that it scaled has no others. A row with a longer one is therefore literal.
The message now names each cause. `only_short_coefficients_may_be_normalized` tests that.
