# A cutoff just below the optimum stalled after a merged cost dropped the lattice

**Found by** the tester of the cost fixes, in a comparison of small timetables with an exact enumeration.

**How it showed.** Six integers of up to 1e8 have one equation and costs in sixtieths. Their optimum is -0.15, less 3e-9. With `--cutoff=-0.1500001` or `-0.1500004`, the job is unfinished after 20 s and 2 s.
With `-0.15` or `-0.1500006`, it ends at the root. Version 0.3.0 and commit 4afa3bb6 end as `cutoff` without a node, so this is a regression, from commit 9f71184b.

**Promise.** A small job on healthy workers ends; the [numerical tests](../../tests/numerics/README.md) count a solve of over 10 s as a failure.

**Cause.** The [error of the merged cost](merged_costs_exclude_own_optimum.md) drops the lattice. `get_cutoff` then adds `limit_allowance`, 5e-7, which includes the optimum.
`ObjectiveIntervals::lower_threshold` (crates/solver/presolve/src/lattice.rs) starts from that value instead of the limit, although no continuous column has a cost. The tree enumerates the shifts of a plan that it has to refuse.

**Fix.** The threshold is the end of the last interval that begins at or below the limit. Without a lattice, the ledger already keeps the bound at or below the limit, so its rules are unchanged.
A sub-MIP whose limit is only a threshold keeps the allowance.

**Test.** The case of this name in `tests/numerics/cases`.
