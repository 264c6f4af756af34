# The audit checker refuted a feasible solution with large row terms

**Found by** the operator tester. For `0.3 x + y = 59000000000`, `check` accepted the solution and the audit checker called it infeasible.
It refuted 53 of 184 lot-sizing models with quantities of up to 1e12.

**Cause.** `Model.find_violation` summed rounded products and allowed 1e-6, which is below one ulp from 8.6e9 on. It lacked the documented
allowance for the rounding of continuous terms.

**Fix.** It sums each row in decimal, and grants the job's solution that allowance. A counterexample from HiGHS gets none.

**Test.** `test_audit_refutes_solution_with_large_row`.
