# A cutoff excluded the reported optimum of a model with times near 1.7e9

**Found by** the core tester.

**How it showed.** A tour with time windows was `optimal` at 91.3933861. With that value or 91.393387 as `--cutoff`, it ended as `cutoff`.
So did 9 of 100 random tours with times from 1e8 to 4e9.

**Causes.** Adjacent doubles near 1.7e9 differ by 2.4e-7, and a row allows its rounding error. A solution can gain that error in each row of a chain: here 4e-6,
and 3.8e-4 in a random tour with higher costs. A job with a cutoff [may use the same error to meet it](../decisions/own-solution-round-trip.md), but three steps prevented that.

| Cause | Fix |
|---|---|
| The allowed gain counted only the rows of the columns with a cost | If that is too little, the LP duals weight the rounding error of each row that links continuous columns (`objective_rounding.rs`) |
| The margin above the cutoff was 1e-6 unless a number was rounded | It is also wide if the rounding error of the largest number matters (`pool/objective_limit.rs`) |
| The moved point used 3 times the error of a row, which the verifier refuses from about 1e9 on | The model's rows stay within the verifier's tolerance (`nearest_point.rs`). That cap on the objective's row too broke `test_cutoff_at_reported_optimum_has_no_solution` |

With the first fix alone, and an exception for short decimal values, 18 of 200 random tours still ended as `cutoff`. With all three none does, and none has a solution 0.003 below its optimum.

**Not built.** A job without a cutoff could give up that gain. Its incumbent would then no longer prune the nodes that tie with it, since bounds include the rounding error.

**Limit.** The duals are computed for up to 20,000 nonzeros.

**Cost.** One LP for each solution in the margin that the first estimate refuses. Each such solution halves the margin.

**Tests.** `test_cutoff_at_optimum_with_epoch_times.py`.
