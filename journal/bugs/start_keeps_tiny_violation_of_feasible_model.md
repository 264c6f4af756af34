# With a tolerance of 0, `--relax-rows` keeps a violation of 1e-16 in a feasible model (open)

**Found by** the fuzzer of levels, at the seeds 9680987, 9690148 and 9693507 of 20,000. Version 0.3.0 has the first too, and does not finish the others.

**How it showed.** With `--feasibility-tolerance 0`, the row `x0 + 0.42857142857142855 x1 + ... >= 3` excludes `x1 = 7` by 1.5e-16, and the optimum is 309.
With all rows relaxed and that point as the start, the job is `optimal` at 294. The first seed has such a result without a start.

**Promise.** `--relax-rows` changes no answer of a feasible model, and a start changes none (A31).

**Cause,** from the model alone. A violation of 1.5e-16 is within the optimality tolerance of the first level, so that plan ends the level, as in [the ties of larger levels](start_changes_optimum_of_later_level.md).

**Not fixed.** No change was tried.

**Test.** The case of this name in `tests/numerics/cases/levels.toml`, which is expected to fail.
