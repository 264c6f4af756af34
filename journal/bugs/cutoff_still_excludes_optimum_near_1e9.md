# A cutoff at the reported optimum excludes it near 1.7e9

**Found by** the numbers tester, after the [fix for epoch times](cutoff_at_optimum_with_epoch_times.md).

**How it shows.** A model of 8 variables is `optimal` at 84.44443988800049, and ends as `cutoff` with that value. 6533434 passes this test.
Of 581 random small models whose continuous variables were shifted by 1e6, 1e7 or 1.7e9, 19 did so.

**Cause.** Not traced. No fix was tried.

**Test.** `test_cutoff_still_excludes_optimum_near_1e9`, expected to fail.

**Since then,** that test has become the case of this name in `tests/numerics/cases`. It expects the answer of the [canonical model](../decisions/canonical-model.md), and passes.
