# `--fix` with the job's own solution was infeasible

**Found by** the exact tester.

**How it showed.** A solution with a stock of -9.9e-7 passed `check`, but gave `infeasible` as a `--fix` file.

**Cause.** The fixing was moved onto its bound, which doubled the violation of a row.

**Fix.** The values stay as given if they are a complete solution that passes the verifier, and the moved ones do not.

**Test.** `test_fix_of_own_rounded_solution_is_infeasible`.

## A fixed value counted as a strict inequality

**Found by** the developer of that fix. Of 400 random lot-sizing models, 4 had no solution with their own optimum fixed, and 2 still had none:
one was `infeasible`, and one did not end. 6533434 solves both. A tester then found a flow model whose optimum rose by 12% in the same way.

**Cause.** A stock of 3 * 33.333333 - 70 = 29.999999 became a bound. That is 1e-6 from a short number, so it counted as a [margin](../decisions/margins.md),
and the model got the strict rule, which the job that found the solution did not have. A wrong guess was the 5e-7 that a proof of infeasibility covers.

**Fix.** In a model with rounded rows, the value of a fixed column is no strict inequality. All 400 models now have their solution.

**Tests.** `test_fixed_value_is_no_strict_inequality` and `test_fix_of_own_flow_solution_raises_optimum`.

**Cost.** If such a value is meant as the only margin of a model with rounded rows, the ordinary tolerance applies to it.
