# A stated penalty charged less than the violation

**Found by** the core tester.

**How it showed.** A relaxed row with times in epoch milliseconds and a term of 0.00013 ended as `failed`, or with a start as `optimal` with the worse plan.

**Cause.** The violation was summed in binary64, with an error of 1e-4, and that sum replaced the exact slack. A start got its slack the same way.

**Fix.** The violation is summed in decimal arithmetic, for solutions, starts and `plan.violated_rows`. A slack that is within the rounding of the values
[stays as it is](large_values_make_relaxed_job_infeasible.md).

**Cost.** The sum takes several times as long, once for each relaxed row of an offered solution.

**Test.** The case of this name in `tests/numerics/cases/levels.toml`.
