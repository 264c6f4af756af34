# Relaxed equations stalled a model with 3 wide integer columns

**Found by** a developer, from a tester's lead.

**How it showed.** With `--relax-rows '*'`, 4 of 100 random models with 3 integer columns up to 1e7 and 2 to 4 rows had no proof after 3 s. The test's model took 8 to 26 s.

**Cause.** The relaxation meets the two equations along a line, and the best integer point misses them by 0.2. So the bound stays 0, and each branch moves one value along that line.
The tree grows thousands of levels deep, and 43% of the time went into loading its paths.

**Fix.** Up to 16 wide columns in equations with a shortfall and an excess column get the coordinates of a reduced lattice basis (LLL) as integer columns.
The columns themselves become implied integers, so that the search branches only on the coordinates.
That stalled other models, so this search now [takes turns with the tree](reduced_basis_stalls_goal_program.md).

| Attempt | Without a proof after 3 s, of 100 models with 3 to 6 columns |
|---|---|
| 0.3.0 | 41 |
| The coordinates as further columns | 31: the search kept branching on the columns |
| **The coordinates instead of the columns** | 12 |

Integer slacks in units of 0.1 took the test's model to 1 s, but only 20 stalls among 60 other models to 16.

**What remains.** All 12 prove the least violation, and are slow in the cost. In 11 of them the violation is 0, which leaves plain integer equations.
Five of those were tried without `--relax-rows`, and 0.3.0 solves none of them in 3 s. Larger systems get no reduced basis.

**Test.** `test_default_penalty_stalls_wide_integers`, and the case `wide_integers_stall_least_violation` in `tests/numerics/cases/levels.toml`.

**Leads that did not repeat.** 100 random rounded blends did not stall with cutoffs just below and above their optima. Neither did 100 schedules with times near 1.7e9,
with their own solution or only its times as `--fix`, and `--relax-rows '*'`.
