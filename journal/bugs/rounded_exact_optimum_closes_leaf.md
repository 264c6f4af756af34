# The bound passed an optimum whose values cancel

**Found by** the promises tester.

**How it showed.** With nearly parallel rows, the optimum -40/3 has two values near 1e11. The bound was -13.3333216.

**Cause.** The rational optimum of a leaf was rounded to the nearest `f64` values, which lost 1.3e-5. That incumbent then closed the leaf.

**Fix.** If the nearest values lose over a tenth of the optimality tolerance, they are rounded toward a lower objective instead. The verifier allows for that
rounding error. Of 75 such models, none has a bound above its optimum; 30 had one before.

**Test.** `test_rounded_exact_optimum_closes_leaf`. **Cost.** The objective can be below the exact optimum by one ulp of each term.

**[Fixed later](../decisions/rounding-crosses-bound.md).** If presolve eliminates those columns, postsolve rounds to the nearest values, and 24 of 75 models with values from 1e10 to 1e14 keep such a bound
(`test_postsolved_cancelling_values_pass_the_optimum`). Solving their incumbents again in rational arithmetic fixed all 75, and was undone: once the job has committed
its exact bound, the ledger refuses the lower objective. Of 10 slower models, 7 then ended as `failed` without a solution, instead of 2.

Smaller values show it rarely. An LP with event times of 9e9 has the bound 751.489107 for its optimum 751.489. Of 500 LPs with times of 1e8, one bound passes
its optimum by 6e-8; none of 500 with times of 1e7 does.
