# A start with a violation of 2e-10 lowers the optimum of a feasible blend (open)

**Found by** the fuzzer of levels, in 1 of 10,000 new seeds (1,956,367), after [the fix of its kind](tiny_violation_changes_optimum_of_feasible_model.md).

**How it showed.** The optimum is 21702.3122, also with either `--relax-rows '*'` or the start. With both, the level `violation` is proven at 2.05e-10, and the job is `optimal` at 21702.1759.

**Cause.** Not traced. The log has no feasibility guide. Suspected: the plan has a completion without a violation, so `prepare_feasibility_guide` skips the guide, but `round_to_bounds` finds no exact one, so the limit stays at 2e-10.

**Next attempt,** not made. Commit that completion to the level instead of only skipping the guide. The limit is then 0, so the next level must not be empty if that completion has a rounding error.

**Test.** The case of this name in `tests/numerics/cases/levels.toml`, which is expected to fail.
