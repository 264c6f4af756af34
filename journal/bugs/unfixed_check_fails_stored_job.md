# A repeated solve failed if only `--fix` bounded an indicator

**Found by** the tester of the fix of `repeated_proof_replaces_checked_plan_with_worse`, as its regression.

**How it showed.** Each repeated `solve` of a finished job of 6533434 ended with "needs a finite upper bound".

**Cause.** The stored plan was checked on the model without the fixings, which has no linear form.

**Fix.** Such a model has no rule for amplified violations, as in `check`.

**Test.** The test of this name.
