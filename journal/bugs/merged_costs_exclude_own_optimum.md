# The rounding of a merged cost gave a false `cutoff`, a low count or a failed job

**Found by** the tester of the solver core, in a comparison of small timetables with an exact enumeration.

**How it showed.** Three integer times in epoch seconds have hourly costs, such as 30/3600, and an equation between two of them. The job is `optimal` at 0.013333332993333334.
With that objective as `--cutoff`, or with 0.013333333, it ends as `cutoff`, and the audit checker refutes it. 29 of 150 such models excluded their own optimum.
In a similar model, `--count --cutoff 0.00014` reports 6 of 10 points, although the omitted ones are half a step within the cutoff (4 of 250 models). With times from 0, the answers are right.

The limit on that error applies to each substitution, so the errors add up. With 1,000 such trains and no option, the bound is 1.7e-6 above the optimum. If it is committed before the first
solution, the job ends as `failed`: "a feasible solution is 1.7e-6 better than the proven bound". It cannot be resumed.

**Promise.** [Results](../../docs/user/guarantees.md#results): a reported objective admits its solution as a cutoff, and bounds and counts have no tolerance.

**Cause.** `substitute_column` (crates/solver/presolve/src/substitution.rs) keeps only the `value` of a merged cost. `has_small_rounding_error` lets that change the objective by 1e-8, here by 3.4e-10,
and nothing records the change. `find_min_deviation` (lattice.rs) then corrects the lattice for the merged costs instead of the file's. But `get_cutoff` allows only 1e-8 steps between
a lattice point and the limit, and a count accepts a point only up to 1e-6 steps above its lattice point. For a step of 1/3600, these are 3e-12 and 3e-10.

**Fix.** The error of each merged term is added to that of the objective offset, which the reduced problem rounds down. So no reduced objective exceeds the true one, and the lattice is dropped if that
error is above 1e-7 steps. [Intervals of the original costs](dropped_lattice_stalls_wide_integers.md) then prune instead. All substitutions together may add 5e-8.

**Rejected.** A total of 5e-8 steps, which keeps every lattice. It left more equations in the model, and 37 instead of 34 of 1,096 random timetables were unfinished after 2 s.

**Measured.** Before, 17 of those timetables had a bound beyond the optimum, and 7 ended as `cutoff` at their own optimum. Now none does.

**Cost.** Presolve stops merging inexact costs at that total.

**Tests.** The cases `merged_costs_exclude_own_optimum`, `merged_costs_lose_counted_points` and `merged_costs_fail_timetable` in `tests/numerics/cases/large_values.toml`. Version 0.3.0 fails all three.
