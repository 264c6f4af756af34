# A job of 0.2.0 stays `optimal` beyond an integer's bound (open)

**Found by** the operator tester. With the bound `trains <= 4.9999993`, the job stayed `optimal` with 5 trains after the upgrade.

**Cause.** 0.2.0 stored the bound as 5.

**Not fixed.** That blob equals the one of a file with the bound 5, so no check can tell them apart. Retiring each job whose solution has an integer at a bound would
retire every job with a binary variable. One fix is left to try: a repeated submit has the file, and could retire the job instead of answering `conflict`.

**Test.** `test_upgrade_keeps_optimum_beyond_integer_bound`, which is expected to fail.
