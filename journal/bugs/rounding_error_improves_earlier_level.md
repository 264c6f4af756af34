# A later plan's rounding error improved an earlier level, and emptied the next one

**Found by** the limit tester, as a regression of [the fix for a worse completion](worse_completion_widens_limit_of_feasible_model.md). No release has the cause.

**How it showed.** The model of `test_violation_of_guided_plan_empties_next_level`, with its relaxed rows times 1e9, has the least violation 3e-7. The job proved the violation 0,
and then ended as `failed` or stalled. With a level whose continuous variables are between their bounds, the next level kept its first plan, at 13 instead of 3.

**Cause.** The first level ended unproven at 3e-7. The next one found a plan with the slack 0, because 3e-7 is within the rounding error of a row of 1e9. A large component keeps such a point if an exact one nearby has
the same objective, but that is only the objective of the searched level. The ledger then counted the plan for the first level, whose new limit no exact point met.

**Fix.**

- Before it commits a worker's plan, the leader completes it for each other level that its values improve. If that completion is worse, only the completion can count for that level (`CommitSolutionWithCompletions`).
- A successor or a local restart completes the plan for the first level, if it is below that level's incumbent. It took the plan's values as verified.
- At the best bounds, a completion beyond the optimality tolerance sets the limit again, if a certificate refutes the plan's objective.

**What lost.** The last change alone solves the tester's models, and the test's variant `at_bounds`, but the level keeps its false value. With a further binary that removes the conflict at a cost of 20,
it gave a feasible model the optimum 3 instead of 23. An exact completion as the criterion, by reading, covers only 5,000 nonzeros, and would widen the limit of a larger chain with the factor 0.01.

**What remains,** by reading. A plan counts with its own values if the completion exceeds 5 s or the leader's memory, because a large model would otherwise lose real improvements.
So does a start at a level after the one that it was checked for, which needs a gain within the tolerance of the latter. Only the last change guards these cases.

**Cost.** The commit of a plan that improves another unproven level waits for one completion, of at most 5 s. The command needs protocol version 5.

**Tests.** `test_rounding_error_improves_earlier_level`, `only_completion_of_an_inexact_plan_improves_an_earlier_level` in `crates/cluster/ledger`, and `worse_completion_refutes_only_an_unattainable_objective` in `crates/solver/search`.
