# The audit checker excused a false proof as a rounding error

**Found by** the review of replaced tests.

**How it showed.** An export without a lattice claimed -7 where the optimum is -8. One column had the cost 1e5, the upper bound 1e9 and the value 0.
With `--skip-original`, the checker exited with 0 and one undecided region. That of 6533434 refuted the export.

**Cause.** The allowance for a lowered objective constant (`audit_refutes_optimum_with_lowered_offset`) took every cost at its column's largest bound,
also if presolve moved nothing into the constant. Here it was 1.4.

**Fix.** Only removed columns count: at their value in the solution, or at the constant of a substitution, whose term presolve limits to 1e12.

**Test.** `test_term_outside_the_constant_excuses_no_claim` in `tests/audit/tests/test_tampering.py`. Its 12 cases fail without the fix.

**Failed attempt.** For an export without a solution, the first version took each column at its bound of lower cost. It refuted 11 of 1,047 random jobs with large costs,
in which rows fix two terms that cancel. The checker now takes the values from HiGHS.

**Cost.** Before it refutes a claim of an export without a solution and a lattice, the checker solves the original model once, also with `--skip-original`.

**Limits.** The export has no column map, so the error remains an estimate. A removed column that may have been substituted adds 1.4e-14 of that term, at most 0.014.
A claim within the estimate is undecided, which `--strict` rejects.
