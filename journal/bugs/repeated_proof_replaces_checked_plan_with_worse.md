# A repeated proof replaced a plan that `check` accepts with a worse one

**Found by** the requests tester. It is a regression of [an earlier fix](repeated_proof_confirms_contradicted_optimum.md).

**How it showed.** 6533434 had ended a blend with 9-digit data as `optimal` at 3.3118, with violations below 5e-10. The repeated `solve` replaced the job, and
overwrote `--solution` with a plan of 4.8772. With `--cutoff 4` it ended without a plan. Of 1,791 random blends, 59 got a worse result.

**Cause.** The rows are dependent up to their rounding, so the exactly feasible optimum is far from the stored plan. Any stored objective below the bound of the second search counted as wrong.

**Fix.** If the second search has a worse solution or none, the job is replaced only if its solution fails the rules of `check` or the cutoff.
The stored model lacks the bounds that `--fix` replaced, so the rule for amplified violations is applied to the submitted model without the fixings, by the function that `check` uses.
Rows of `--relax-rows` stay relaxed. Otherwise the job is unchanged, and a warning gives the result of the second search.

**Test.** `test_repeated_proof_replaces_checked_plan_with_worse`, also with `--cutoff`, `--fix` and `--relax-rows`.

**Cost.** It reopens `test_repeated_proof_confirms_contradicted_optimum`. With `--fix`, that check can take a search of the model without the fixings.
A stop signal or the time limit ends it, and leaves the job unchanged, with the warning that its result is unconfirmed.
