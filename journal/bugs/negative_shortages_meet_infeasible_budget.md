# Negative shortages meet a budget below the least cost

**Found by** the limits tester. **Still open** (`test_negative_shortages_meet_infeasible_budget`).

**How it shows.** A transportation LP with 27,391 columns has a budget 0.1% below its least cost. The job ends as `optimal`, with a plan whose 165 shortages are
negative by up to 1e-6, at a penalty of 1e6 each. So did that of 6533434. With a budget 1% below, the job is `infeasible`.

**Cause.** No solution meets the rule for amplified violations, so the rule does not apply, and the plan is a solution.
`check` accepts it. The job ended as `failed` while its leaf needed rational arithmetic. [Floating point now closes that leaf](rounded_fixings.md),
so the status is that of a small model.

**No fix is possible under the documented rule.** The missing 79 need a violation of only 4.8e-7 of each shortage, and `infeasible` promises to exclude violations of up to 5e-7.
To report it here, the rule would have to apply even if no solution meets it, [which was rejected](amplification_rule_disagrees_with_check.md).
