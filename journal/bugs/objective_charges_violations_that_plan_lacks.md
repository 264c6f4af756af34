# objective_charges_violations_that_plan_lacks, tiny_violation_charged_but_not_listed

**Found by** the history tester, and the second by the guards tester.

**How they showed.** With `--relax-rows 'power_*=1e7'`, `objective` was 2.67e9 for a plan whose cost and violations gave 1.36e9. Solutions
were ranked by that value, so a worse plan could replace an acknowledged one. `--change-penalty` did the same through its `(increase)`
columns. Separately, a violation of 7e-7 was charged as 70 in `objective`, while `plan` and `--violations` listed none.

**Cause.** There were two definitions of what a solution owes. The objective read the penalty columns, which heuristics leave above their
least value. The plan measured the rows again, and dropped anything within the feasibility tolerance.

**Fix.** `reformulate/src/penalties.rs` has the one definition. The worker and the coordinator lower each penalty column to the measured
amount before they rank a solution, and the plan lists exactly the violations that are charged.

**Options that lost.**
- Not charging a violation below 1e-6. The objective would then jump at the tolerance, and lie below the bound of the linear form.
- Setting each column to the measured amount, in both directions. The measurement has a rounding error, which a penalty of 1e7 lifts above the
  optimality tolerance, so an exact optimum could move below its bound. A column is lowered only by more than that error.

**Tests.** The two tests of these names, and `overcharged_points_get_the_stated_objective` in `crates/solver/reformulate/tests/enumeration.rs`.

**Cost.** With penalties, one pass over the relaxed rows for each solution, and a second verification if a column was lowered.
