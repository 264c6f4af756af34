# A one-thread solve waited for a checkpoint at each repeated optimum

**Found by** a developer's comparison of builds, in 1 of 290 random models. It is a regression of [the synchronized thread](one_thread_solve_differs_with_gap_or_start.md).

**How it showed.** A model with 9 variables took 1.1 s instead of 0.01 s.

**Cause.** The heuristics found the optimum again about 50 times, each with a gain below the optimality tolerance. Such a solution would have ended the job,
so `wait_for_final_checkpoint` waited 22 ms for a commit. The pool then discarded it as no improvement.

**Fix.** The wait and the update of the incumbent use the same condition, `State::accepts_objective`. The model takes 0.01 s.

**Test.** `a_discarded_solution_requests_no_checkpoint`, which counts 48 requests without the fix.
