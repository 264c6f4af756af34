# A job's own start hides the margin that it has spent

**Found by** the tester of the margins, in 2 of about 3,400 random models with short numbers and no stated tolerance.

**How it showed.** A model of four levels is `optimal` at 26,000. With that solution as `--start`, it is `optimal` at 32,000, with an empty train. With 26,000 as `--cutoff` in addition, it ends as `cutoff`.
With 0.25 instead of 0.3 wagons per ton the first level is exact, and all three solves agree.

**Promise.** A reported objective admits its solution (A15), and a start changes no answer (A31).

**Cause.** The start has spent the first level's margin, and becomes that level's `objective`. Its limit counts from [the best completion](own_start_is_beyond_its_cutoff.md), but `prepare_search` passes the level's
`objective` to `measure_spent_margin`, which returns 0. The second level gains 2.9e-8 from the train, and is weighted, so it finds that gain. Its limit then gets no margin for it, and excludes the start.

**Version 0.3.0** gives 26,000 in all three solves, as does commit f818462d.

**Fix.** The same as for [the start of an earlier version](start_with_spent_margin_forces_empty_train.md), which the tested build did not have: the spent margin counts from the best completion.

**Test.** The case of this name in `tests/numerics/cases/levels.toml`.
