# The lattice of a refused fixing hid the optimum

**Found by** the core tester.

**How it showed.** A pure integer model of three rows has `7.333333333333333 early + 6 late + 6 night >= 22`, which `early = 3` misses by 1e-15 under
`--feasibility-tolerance 0`. The job is `optimal` at 46,656 instead of 46,156. With `--cutoff 46200` it ends as `cutoff`, and with a cost of 252.1 as `failed`.
So does a model of only that row with costs in cents. With the default allowance, which admits the point, all are right.

**Promise.** A reported optimum is the optimum, and a cutoff changes no answer. The tolerance 0 solves the literal model.

**Cause.** Presolve fixes `late` and `night` at 0 in favour of the point that only its rounding admits. The remaining costs give the job the lattice 756 + 5,000 k,
which holds no feasible point. The search without presolve (`exhaust_unreduced_region` in `crates/solver/search/src/exact_leaf.rs`) takes its threshold from that
lattice, and `run_search` in `sub_mip.rs` takes a quarter of that step as its gap. Both skip better points. If the resulting bound is not pruned, the leaf is quarantined.

**Version 0.3.0** has the false `cutoff`, and a wrong optimum with some starts. It is right in the other two variants: the gap of a quarter step is new.

**Fix.** If the reduced problem may admit an infeasible point, the job gets the lattice of the original problem, or none (`find_common_lattice`). Three reductions admitted such points without a record:
the scaling of a row of integers, the removal of a side that is redundant but for a rounding error, and the outward bounds of a singleton row.

**Not built.** Giving only the search without presolve another threshold. The ledger would still round the job's bound up to the wrong lattice, and the pool would ignore a gain within one step.

**Measured.** Of 2,278 solves of 1,139 random models with such rows, half of them with a cutoff, 110 were wrong or `failed`, and now none is. Each of the 110 public models with a lattice, of 176, keeps its step.

**Test.** The case of this name in `tests/numerics/cases/integer_rows.toml`.
