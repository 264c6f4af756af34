# The audit checker refutes a true result whose objective is a difference of epoch times

**Found by** the tester of the solver fixes, in the exports of the seeded models with levels.

**How it showed.** A model of one row minimizes `arrival - departure`, in epoch milliseconds. The job reports the exact optimum 155.79333, and the checker exits with 1: "the solution gives 155.7932".
With levels it can also say "a level may worsen by only 2.7e-07, but its tolerance is 0.0".

**Promise.** docs/user/audit.md: exit code 1 means a refuted export. The checker also refutes exports of 0.3.0 for such models with levels.

**Cause.** The reported objective and a level's limit are those of the exact point, whose values are then rounded to binary64, by up to 1.2e-4 here.
`check_solution` (tests/audit/auditcheck/conclusions.py) allows only the difference between those binary values and their text, as docs/user/audit.md states it. `compute_lowest_limit` (levels.py) takes the activity of the rounded values as the level's value.

**Fix.** If the difference is within the rounding error of the continuous terms, the checker searches for an exact point with the solution's integer values and the reported objective, [within one ulp of each other value](audit_passes_worse_solution_at_epoch_times.md).
Without one the export is refuted, and after a timeout of 10 s it is unconfirmed. A level's limit may then follow that objective.

**Rejected.** Adding the rounding error to the tolerance: that passes an objective which no point attains. Exporting the unrounded values: no job stores them.

**Result.** The checker confirms all of 838 level models with large values or cancelling terms.

**Tests.** `test_difference_of_epoch_times_is_not_refuted` and `test_objective_below_every_exact_point_is_refuted`.
