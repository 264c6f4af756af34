# `--cutoff` excluded a tie if a cost or the constant has over 15 digits

**Found by** the restored check of ties in `bench/differential`, in 2 of 525 models: `knapsack` with seed 78, and `sets` with seed 17.

**How it showed.** `--count` gave 0 where one point's decimal objective is at the cutoff. In both, the terms cancel most of a constant: 3e12 with 16 digits, and 2.6e17, which is above 2^53.
6533434 counts the first point, through its tolerance on the cutoff. A plain solve of the test's model ends as `cutoff` in both versions.

**Cause.** Such a number counts at its binary value. That of 3008151087300.667 is 7.8e-6 lower, so the objective -299.667 becomes -299.666992.

**Fix.** If terms above 1e8 cancel, such a number counts as the shortest decimal number that rounds to it, as it does in the rational solver. That is the number
that Python, JavaScript and Shunter write. Bounds already allow for the representation error.

Widening the cutoff by that error was not built: it would count points beyond the cutoff.

**Test.** `test_cutoff_excludes_tie_with_long_constant`. **Cost.** None measured.
