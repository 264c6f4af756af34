# A `counted` job had no solution

**Found by** the lead developer, from the code. `solve --count` of a knapsack with 14 items ended with a positive count and no solution
in 108 of 150 runs on one core, and in 50 of 150 on three. `--solution` then wrote nothing, and `--require-solution` failed.

**Cause.** The event loop reads the search's events, and then inspects the frontier. A short search can report its solution and drain the
frontier between the two. The checkpoint then ended the job before the worker had read the solution. The conflict of an infeasible root
could be lost in the same way.

**Fix.** While a job has no solution, the first inspection that sees the frontier drained sends nothing. The loop reads the events again,
and the next inspection sends the checkpoint or waits for the solution's commit. No run of 300 lacked a solution afterwards.

**Test.** `count_that_ends_with_its_first_checkpoint_has_a_solution`.

**Cost.** One more turn of the event loop for each drained frontier, until the job has a solution.
