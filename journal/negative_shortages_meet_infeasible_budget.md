# Negative shortages meet a budget below the least cost

**Found by** the limits tester. **Still open** (`test_negative_shortages_meet_infeasible_budget`).

**How it shows.** A transportation LP with 27,391 columns has a budget 0.1% below its least cost. The job ends as `failed`, with a plan whose 165 shortages are
negative by up to 1e-6, at a penalty of 1e6 each. 6533434 called that plan `optimal`. With a budget 1% below, the job is `infeasible`.

**Cause** (from the code, not traced). No solution meets the rule for amplified violations, so the rule does not apply, and the plan is a solution.
Its leaf is too large for rational arithmetic, and is quarantined.

**No fix was built.** The missing 79 need a violation of only 4.8e-7 of each shortage, and `infeasible` promises to exclude violations of up to 5e-7.
To report it here, the rule would have to apply even if no solution meets it, [which was rejected](amplification_rule_disagrees_with_check.md).
