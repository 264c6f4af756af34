# The audit refutes a true `cutoff` whose optimum misses it by a rounding error (open)

**Found by** the tester of the solver core, together with [a false bound](cutoff_bound_skips_lattice_point.md) of the same job.

**How it showed.** The minimum is -0.9999999999999999, and `--cutoff=-1` rightly ends as `cutoff`, now with a valid bound. The checker exits with 1: "claims no point below -0.6666666666666666".

**Cause.** The search closes a leaf if it has no point within the cutoff. The export states the next lattice point as that leaf's cutoff, and the checker tests that stronger claim, which the job's result does not need.

**Not attempted.** The checker could weaken the claim to the cutoff itself, if it also limited the bound to that. That loosens it, and so needs a review of its own. A job with a cutoff could instead have no lattice if its costs are long.

**Test.** `test_cutoff_beside_lattice_point_is_not_refuted`, which is expected to fail.
