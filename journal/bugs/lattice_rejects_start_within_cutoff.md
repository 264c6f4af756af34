# A start within the cutoff was ignored after presolve

**Found by** the core tester.

**How it showed.** With the cost `100 overtime` and `--cutoff 750`, `resume --start` ignored a plan of 750 as worse than the cutoff.

**Cause.** The objective lattice holds for some optimal solution, not for every feasible point. `admits_objective` compared with the pruning threshold, which is
the last lattice point within the limit.

**Fix.** An objective of at most the limit is admitted too. The ledger and the workers share that rule, and `CutoffRule::has_version_5_rules` selects it
for jobs of protocol version 5. A worker must not adopt a solution that the ledger ignores, so it gets the flag with the job.

**Cost.** A job that was submitted under version 4 keeps the earlier rule until it is upgraded.

**Test.** `test_lattice_rejects_start_within_cutoff`.
