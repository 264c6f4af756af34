# A stated tolerance counts as a spent margin

**Found by** the tester of the margins. Of about 930 random models with `AbsTol=1e-6`, which is Gurobi's default, 3 end as `cutoff` in this build alone.

**How it showed.** A model of four levels with that tolerance is `optimal` at 27,000. With that solution as `--start`, it is `optimal` at 32,000, with an empty train. With 27,000 as `--cutoff` in addition, it ends as `cutoff`.
Without `AbsTol`, all three solves agree.

**Promise.** A reported objective admits its solution (A15), and a start changes no answer (A31).

**Cause.** `measure_spent_margin` takes each excess of up to 9.99e-7 for a margin, although the start's 8e-7 is a part of the first level's `AbsTol`. `compute_tie_margin` multiplies it by 2,048, so the second
level's limit is 8.8e-5 above its value, instead of 1e-6. The third level spends that on a train, and its limit excludes the start.

**Version 0.3.0** gives 27,000 in all three solves, as does commit f818462d. Both have a false `cutoff` for some other models with this tolerance, since a start gets a stated tolerance again.

**Fix.** An excess within the level's stated tolerance does not count as a spent margin.

**Test.** The case of this name in `tests/numerics/cases/levels.toml`.
