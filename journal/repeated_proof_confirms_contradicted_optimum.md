# A repeated proof contradicted the stored optimum, and `solve` printed that optimum

**Found by** the operator tester.

**How it showed.** 6533434 had stored `optimal` -999942.017, which owed 0.13 to the feasibility tolerance. The repeated proof ended with the bound -999941.889,
and `solve` printed the stored result without a warning. So it did if that proof ended as `infeasible` or `cutoff`.

**Cause.** Only a better objective or another count refuted the stored result.

**Fix.** So does a finished second search whose bound exceeds the stored objective by more than the optimality tolerance, or that proves that there is no solution.
That search has the stored solution as its start. A job never takes a worse solution, so a new job replaces the stored one, which keeps its solution for `recover --job`.
A second search that stops at a limit leaves the job unchanged, with the warning that its result is unconfirmed.

**Limits.** A resumed job still [keeps what its stored solution gains from the tolerance](upgrade_discards_valid_rounded_solution.md).

**Tests.** `test_repeated_proof_confirms_contradicted_optimum`, and the finished jobs of `test_upgraded_fixed_job_returns_point_that_check_refuses.py`.

**Cost.** The replacing job searches once more, and has a new id.
