# The default penalty of an earlier version keeps a job above the optimum of a new one

**Found by** a comparison of jobs that 6533434 had stored with new jobs.

**How it shows.** 6533434 solved a rounded blend with `--fix` and `--relax-rows '*'` to 3.1309, at a true cost of 3.0904. The repeated `solve` confirms that result
without a warning. A new job ends at 2.8329. Of 400 random models with both options, 4 stayed above a new job.

**Cause.** The rows hold only within the tolerance, so a new job keeps them hard. The stored model charges 1e6 for each unit of their violation,
and the stored result is its optimum. Of 2,500 such models, none stayed above a new job with the stored penalty stated.

**Still open.** The repeated proof once chose the penalty again, and [dropped a valid plan](repeated_proof_uses_other_default_penalty.md).
Objectives at two penalties are not comparable, and a lower one would weaken the reported bound. A new `--data-dir` gives the current penalty.

**Test.** `test_stored_default_penalty_raises_cost` (expected to fail).
