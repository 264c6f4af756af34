# The rounding of a solution put its objective on the wrong side of the bound

**Found by** the developers of [the directed rounding](../bugs/rounded_exact_optimum_closes_leaf.md) and of [the reported bound](../bugs/bound_passes_feasible_point.md), whose files list the attempts that failed.

| Test | How it showed | Cause | Fix (`search/src/objective_shift.rs`) |
|---|---|---|---|
| `test_postsolved_cancelling_values_pass_the_optimum` | The bound passed the optimum -40/3 | Postsolve rounded values near 1e11 toward a higher objective, and that solution closed its leaf | The values move by about an ulp, until the objective is at most that of the presolved point |
| `test_rounded_optimum_below_bound_stalls_job`, `test_row_forces_cancelling_values` | The job repeated its search | The ledger refused a rounded optimum below the committed bound | If that rounding error exceeds the optimality tolerance, the bound of an open node is lower by it. Pruning is unchanged |
| `test_rounded_objective_reaches_proven_bound` | The bound fell from 16 to 15.999999999999998 | The status caps the bound at the objective | A solution that is below the bound by its violations moves up to that bound |

The first fix needs the second, or the ledger would refuse its solution.

Of 900 random models with values from 1e7 to 9e11 and a known optimum, 57 had a bound above it and 18 stalled. Now none does.

**First version.** It estimated the error only at the point nearest to 0. In 14 of the models a row forces the large values, and those still stalled.

**Cost.** While such a job runs, its bound is weaker by 4.4e-16 of the objective's terms. Its objective can be below the exact optimum by as much.

**Still open** (`a_solution_that_needs_the_tolerance_does_not_lower_the_reported_bound`). The third fix moves one column at a time and adds to no violation, so it can fail,
and a start does not pass through it. The ledger still accepts such a solution, since a refusal left jobs without any.
