# A resumed local solve lost a part of its time limit

**Found by** `interrupt_prints_the_best_result_and_how_to_resume`, which failed once on a loaded machine: the resumed search got under 0.29 s of 0.3 s.

**Cause.** A resumed solve deducted the time of its repeated submit from `--time-limit`, because that submit once derived the default penalty again.
It has since come to reuse the penalty. What remained was reading the model and one commit, which a new job does not pay for.

**Fix.** No deduction.

**Test.** `test_time_limit_omits_preparation` asserted the deduction. It now asserts the exact limit.
