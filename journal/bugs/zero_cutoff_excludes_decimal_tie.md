# `--cutoff 0` excluded an objective of exactly 0

**Found by** the promises tester. A regression from 6533434.

**How it showed.** The optimum 8.65 + 3.95 + 7.77 - 20.37 was reported as 1.97e-31. With `--cutoff 0` the job had no solution, and counted none.

**Cause.** The decimal sum has twice the working precision. Its last rounding hides the remaining error, except at 0.

**Fix.** An objective below 1e-28 of its terms is 0.

**Test.** `test_zero_cutoff_excludes_decimal_tie`. **Cost.** None measured.
