# A penalty on the last digit of a computed number stalled a job

**Found by** the numbers tester. With `--relax-rows`, a feasible model of 2 rows stayed at 380.004 with a bound of 380. Without it, it is solved in 0.1 s.

**Cause.** 12 times 33.3333333333 is 4e-10 short of 400. A hard row may keep that violation, since a number with 12 digits counts as computed.
The slack column of a relaxed row took it instead, at a penalty of 1e7. An exact solution needs integers near 1e10.

**Fix.** `noise_charges.rs` sets penalty columns to 0 that are below the noise of the computed numbers, and solves the continuous columns
again with only that noise as the tolerance. It applies up to 20,000 nonzeros, and to the user's own slack columns too.

**Tried.** Comparing a slack with the noise of its own row fails, because a continuous column carries the noise to the next row. The ordinary
completion buys the slack again, and with only that slack fixed it buys the one of the other row.

**Not a stall.** A lot-sizing model of 135 rows, reported with this one, ends in 9 s with the default penalty, in 20 s with 6533434, and in 0.3 s
without `--relax-rows` (single runs). Its root bound is 53.9e6 with slack columns and 55.0e6 without. That is unchanged.

**Test.** `test_penalty_on_data_noise_stalls_job.py`.
