# A flipped bit in a worker's best objective stopped all improvement

**Found by** the tester of the known bugs. After one exponent bit was cleared in the borrower's copies of the objective, the job kept a gap of 75%, without an error.

**Cause.** The best objective only falls, so a value that is too low rejects every solution. Unlike a bound, it was stored once.

**Fix.** The session stores the committed objective a second time, inverted. Once a second it also compares the cutoff of the frontier and the incumbent of the tasks with that
objective. Ten checks in a row with a lower value and no solution to commit fail the search. The worker starts again from the ledger, and `failing_workers` names it.

**Rejected.** The comparison alone: a flip in the session's own copy, or in all copies, passes it. **Not covered:** the private copies of a task, and the threshold that engines read,
which is rewritten at each change of the pool's state.

**Test.** The test of this name. **Cost.** One access to the frontier a second.

**A gap in the fix.** That test failed in 1 of 10 runs of the suite: the first flip failed the search, and the third hit the worker while it loaded the job again. The session made its second copy only
when it began, from the value that was already wrong. The worker now makes that copy when the objective arrives. `test_objective_flipped_during_loading_stops_improvement` stops a worker at that moment.
