# The audit checker passes a solution that is worse than its reported objective

**Found by** the tester of the late solver fixes, from the code of the [fix for epoch times](audit_refutes_difference_of_epoch_times.md).

**How it showed.** An export has the optimum 156, at integer values near 1.7e12. With `departure` lowered by 0.003, or 12 ulps, its solution costs 156.003, which is 3,000 optimality tolerances more. The checker exits with 0, also with `--strict`.

**Promise.** docs/user/guarantees.md, Checking one answer: the solution has the reported objective. docs/user/audit.md allows only the exact point that its values round. The checker refuted this export before commit 6c043451.

**Cause.** `has_unrounded_point` (tests/audit/auditcheck/conclusions.py) searches the continuous columns within their whole bounds, instead of within the rounding error of each value. So any optimum with the same integer values confirms the objective.
The search also has no lower limit, so a `gap_limit` export passes with the objective 156.003 for a solution of cost 156.

**Fix.** Each continuous value may move by one ulp plus 1e-11, and the exact point has to be within the tolerance of the objective on both sides.

**Tests.** `test_worse_solution_with_optimal_objective_is_refuted` and `test_objective_above_every_nearby_point_is_refuted` in `tests/audit`.
