# A violation below 1e-9 changed the optimum of a feasible model

**Found by** the fuzzer of levels, in 1 of 10,000 new seeds (1,714,778).

**How it showed.** With `amount <= 1e7 share`, `share <= open` and a demand of 1e-5, the optimum is 389. With `--relax-rows '*'` and a start that has `open = 0` and `share = 1e-12`, the job was `optimal` at 0, and listed no violated row.

**Cause.** The violation of 1e-12 is within the tolerance of its level, so that ended at once. The fix of [K2](k2_relaxed_rows_violate_feasible_model.md) lowers such a limit to 0 only if the same integer values have an exact completion. Here other integer values are needed.

**Fix.** If the plan has no completion without its violation, a guide first searches the model with every violation fixed at 0, and repairs the plan. Its solution improves the level, which gives the limit 0. Its infeasibility only ends the guide.

**What lost,** by reading. A larger weight of the level only moves the threshold. The limit 0 with a fallback would need a level that has no plan and may be empty.
Running the guide after every tiny violation would replace a good plan with a rounding error of 1e-12 by an arbitrary one.

**What remains.** The guide has the time rule of any guide, so a feasibility problem that stalls for 10 s plus 60 s for each million nonzeros keeps the tiny limit. A violation below 2e-13 ties with 0, and is within the rounding error of any solution.

**Cost.** One more search for such a job, and the field `has_had_feasibility_guide` of cluster version 5.

**Test.** The case of this name in `tests/numerics/cases/levels.toml`.
