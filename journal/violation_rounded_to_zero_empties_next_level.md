# A least violation of 3e-16 is taken as 0, and the cost level keeps its first plan (open)

**Found by** a check of [the fix for the blend](tiny_violation_of_blend_lowers_optimum.md), with models that are infeasible by 3e-16 to 5e-11. The code before that fix has it too.

**How it showed.** With `--relax-rows '*'` and a chain of 2,500 rows, the violation is proven at 0, and the job is `optimal` at 15. With up to 1,000 rows it is `optimal` at 5. Version 0.3.0 ends without an objective.
A least violation of 1e-14 or more gave 5.

**Cause,** by reading. The completion of a component with over 5,000 nonzeros keeps a point whose violations are rounding errors. All its violation columns are 0, so `round_to_bounds` sets the limit 0
without a test. No exact point meets that limit. The cost level closes its tree, and the plan of the first level counts as its optimum.

**Next attempt,** not made. If the model of a level is proven empty although it has a plan, begin it again with the margin of `bound_exact_value`.
A margin on every limit 0 would bring back [K2](k2_relaxed_rows_violate_feasible_model.md).

**Test.** `test_violation_rounded_to_zero_empties_next_level`, which is expected to fail.
