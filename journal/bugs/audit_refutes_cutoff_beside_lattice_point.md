# The audit refutes a true `cutoff` whose optimum misses it by a rounding error

**Found by** the tester of the solver core, together with [a false bound](cutoff_bound_skips_lattice_point.md) of the same job.

**How it showed.** The minimum is -0.9999999999999999, and `--cutoff=-1` rightly ends as `cutoff`, now with a valid bound. The checker exits with 1: "claims no point below -0.6666666666666666".

**Cause.** The search closes a leaf if it has no point within the cutoff. The export states the next lattice point as that leaf's cutoff, and the checker tests that stronger claim, which the job's result does not need.

**Fix.** The export states only what the search has proven, and the checker is unchanged. This applies if the search admits the lattice point at the cutoff, and either differs from the other or a number of the objective has over 15 digits:

| Job | Export |
|---|---|
| `cutoff`, or with `--count` | No lattice, and no refinement's cutoff beyond the job's |
| With a solution | No refinement's cutoff beyond that lattice point |
| Any other | `has_unreduced_proof`, since its bound needs the lattice |

**Rejected.** A mark from the worker: three places close a leaf by the cutoff. Dropping the lattice for every cutoff: the check of a tree would then miss a solution that is exactly at a cutoff in cents.

**Result.** Of 524 knapsacks with a cutoff near their optimum, the checker refuted 6, and now none. It leaves 103 unconfirmed, before and after.
Of 693 more with the cutoff at the optimum or one unit in the last place beyond it, it refuted 236, one of them `optimal`, and now confirms all.

**Tests.** `test_cutoff_beside_lattice_point_is_not_refuted` and `test_optimum_at_cutoff_is_not_refuted`.
