# A cutoff at a slightly inexact optimum has no solution

**Found by** the tester of the numerical fixes, in 3 of 522 models. 6533434 solves it.

**How it shows.** A regression model reports 3528953.3333325163. With that as `--cutoff`, the status is `cutoff`. With 1e-6 more, it is `optimal`.

**Cause.** The exact optimum is 8e-7 higher. The reported solution keeps a violation that counts as negligible, and a cost of 1e4 multiplies it.
Under a cutoff, `round_toward_limit` lets a solution use only four times the rounding error of each row, which is less.

**Still open.** No fix has been tried. Allowing every negligible violation there would also admit cutoffs below a reported optimum.

**Test.** `test_cutoff_at_inexact_regression_optimum_has_no_solution`.
