# A least violation of 3e-16 is taken as 0, and the cost level keeps its first plan

**Found by** a check of [the fix for the blend](tiny_violation_of_blend_lowers_optimum.md), with models that are infeasible by 3e-16 to 5e-11. The code before that fix has it too.

**How it showed.** With `--relax-rows '*'` and a chain of 2,500 rows, the violation is proven at 0, and the job is `optimal` at 15. With up to 1,000 rows it is `optimal` at 5. Version 0.3.0 ends without an objective.
A least violation of 1e-14 or more gave 5.

**Cause.** The completion of a component with over 5,000 nonzeros keeps a point if an exact one nearby is at most 2e-10 worse. The margin of a level's limit covers that gain. But all violation columns
of this point are 0, so `round_to_bounds` sets the limit 0 without a margin. No exact point meets it. The cost level closes its tree, and the plan of the first level counts as its optimum.

**Fix.** A point whose continuous costs are all at their best bounds may gain nothing. Otherwise its component is optimized, as a small one is, and the plan has the violation 3e-16.

That alone failed for a model with a guide, whose plan is completed under other costs: it was `optimal` at 13 instead of 3. So the leader completes such a plan for its own level before it sets the limit.

**Rejected.** Beginning an empty level again with a margin: a search under the cutoff of its first plan cannot tell an empty model from an optimal plan.
A margin on every limit 0 would bring back [K2](k2_relaxed_rows_violate_feasible_model.md).

At first that completion had the timeout of the others, a tenth of the remaining time. A job that reached this switch near its time limit kept the limit 0, and was `optimal` at 13 after a resume.
It now has no timeout, and ends with the job's run. If it exceeds the leader's memory, the status names that, and the switch is retried. A margin after a timeout would make the answer depend on the leader's speed.

**Cost.** One more completion at a switch from such a level. It can need the LP of a large component, and the job neither searches nor takes a start meanwhile. A leader without the memory for it does not begin the next level.

**Tests.** `test_violation_rounded_to_zero_empties_next_level` and `test_violation_of_guided_plan_empties_next_level`, whose case `resumed` has the time limits.
That case reaches the timeout only at some speeds. `plan_that_sets_a_limit_is_completed_without_remaining_time` prepares the switch with no time left, and fails with the timeout in 20 of 20 runs.
