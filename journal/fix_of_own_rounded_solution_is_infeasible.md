# `--fix` with the job's own solution was infeasible

**Found by** the exact tester.

**How it showed.** A solution with a stock of -9.9e-7 passed `check`, but gave `infeasible` as a `--fix` file.

**Cause.** The fixing was moved onto its bound, which doubled the violation of a row.

**Fix.** The values stay as given if they are a complete solution that passes the verifier, and the moved ones do not.

**Test.** `test_fix_of_own_rounded_solution_is_infeasible`.

**Limit.** Of 400 random lot-sizing models, 4 had no solution with their own optimum fixed, and 2 still have none. Those were not traced.
`infeasible` excludes only violations of up to 5e-7, and such solutions can need twice that.
