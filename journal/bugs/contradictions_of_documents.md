# Contradictions between the documents

**Found by** the author of the list of promises, who counted 17 in the documents of 0.3.0. This is how each stands.

| | Subject | Result |
|---|---|---|
| 1 | The bound never weakens, but is withdrawn | Guarantees lists the only three cases, and the invariant in Architecture links to them |
| 2 | `resume` after a refutation | A refuted leaf gets a successor, and a refuted bound does not. Guarantees has both |
| 3 | Which bounds are confirmed | Everywhere: those with a certificate |
| 4 | A job of an earlier version reports no doubtful bound | The upgrade checks for each known bug that a stored job can show. A misread file or a faulty worker leaves no trace there, which Guarantees says. One moved bound is a [known issue](upgrade_keeps_optimum_beyond_integer_bound.md) |
| 5 | `uncertified_bound_count` and `resume` | Such a job is retired, and needs a successor |
| 6 | `recover --force` loses data | An assumption of Guarantees. Backup and restore says [when `--force` continues from the backup](unemptied_disk_cancels_restore.md) |
| 7 | One status for a file | True within the tolerances of results, which both sentences now say. The stronger form needs solutions in rational numbers, and a solution file has binary64 values |
| 8 | Reproducibility | Guarantees lists the limits. `--help` now names the levels |
| 9 | The position of `--replace` | That of the old job. `--help` still said "first" |
| 10 | The least violation | Proven at `optimal`, and otherwise if `is_proven` |
| 11 | A rollback pauses the cluster | Everywhere: once a witness returns |
| 12 | New jobs are refused without a quorum | P5 names `outcome_unknown` for a write that was proposed before the loss, which no protocol can avoid. The table of replicas now counts a restarting one as down |
| 13 | `optimal` in PuLP 3 and Pyomo | Their `optimal` includes a reached gap, as with their other solvers, and programs for 0.3.0 test it. The job's status means proven. The Python README now says both |
| 14 | An audit needs no trust in the workers | Only with `--strict`, which Security and now also the assumptions say |
| 15 | Workers for each machine; nodes at full size | One process for a large job, and several for small ones. That branching gains little at full size is a stated limit |
| 16 | `forbidden`, `pairings` | Both are in the command line's page, and now `rotate` and `replica check-stop` too |
| 17 | SIGTERM loses nothing; Slurm | Within 5 s; run once |

A further one: Presolve said that only a bound of the reduced model closes a region, but Search also closes a leaf by a proof on the original one. That was the cause of a [bug of the audit](audit_refutes_leaf_closed_without_presolve.md).
