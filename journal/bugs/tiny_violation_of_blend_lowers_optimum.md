# A start with a violation of 2e-10 lowers the optimum of a feasible blend

**Found by** the fuzzer of levels, in 1 of 10,000 new seeds (1,956,367), after [the fix of its kind](tiny_violation_changes_optimum_of_feasible_model.md).

**How it showed.** The optimum is 21702.3122, also with either `--relax-rows '*'` or the start. With both, the level `violation` is proven at 2.05e-10, and the job is `optimal` at 21702.1759.

**Cause.** Two rules left a gap. `round_to_bounds` lowers the limit to 0 only for a violation of up to 1e-11, which the next level accepts as rounding error. `prepare_feasibility_guide` skipped the guide
if the plan had a completion without a violation, and discarded that completion. So a violation between 1e-11 and 1e-9 with such a completion became the limit. The first guess, that no exact completion was found, was wrong: none was sought.

**Fix.** If the completion improves the level, the guide begins with it, and the ledger offers that first solution to the level. The guide then ends at once, and the limit is 0.

**Result.** Of 2,564 models from the seeds 1,956,000 to 1,956,599 and 2,100,000 to 2,101,999, none is not optimal, worsened or changed by relaxed rows. Before the fix, this one was changed.

**Cost.** Two more log entries for such a job.

**Test.** The case of this name in `tests/numerics/cases/levels.toml`.
