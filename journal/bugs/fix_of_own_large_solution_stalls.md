# `--fix` of a job's own solution stalled on large values

**Found by** a comparison with 6533434, as a regression. Netlib's `greenbea` with its solution as fixings took 0.1 s there, and had no solution after 6 s.

**Cause.** The rounding of large fixed values to binary makes the LP infeasible, by less than a ray has to cover. Presolve keeps a sensitive column although it is fixed,
and counted that error only for the columns that it removes. The dual simplex method rejected hundreds of rays, and ended in a numerical failure.

Random models showed a second cause. The corrections of a large component certified their infeasible LPs in rational arithmetic, for up to 18 s, although the completion is the same without a proof.

**Fix.** Presolve widens a row by the rounding error of each such term above 1e-11, and those corrections ask for no proof. `greenbea` takes 0.6 s.
Of 500 random models with values up to 1e8, one still takes over 1 s with its solution fixed, instead of 22. It is in the rational solve of the strict rule.

| Attempt | Result |
|---|---|
| Widen by every error, however small | With penalties of 1e9, optima moved by up to 2e-8 of their value |
| Widen, but keep the proofs | One model took 9 s instead of 0.08 s |

**Tests.** `test_fix_of_own_large_solution_stalls.py`. No random model showed the numerical failure itself. The first test has one whose root LP did not close the job.
