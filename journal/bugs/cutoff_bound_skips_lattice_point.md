# The bound of a `cutoff` job passed the optimum by a whole step

**Found by** the tester of the solver core, in a comparison of small integer models with an exact enumeration.

**How it showed.** A knapsack of four binaries with the value 0.3333333333333333 each has the maximum 0.9999999999999999. With `--cutoff 1` the job ends as `cutoff`, which is right,
but reports the upper bound 0.666667. The audit checker refutes the export. With values of 1, or of 0.333333333333, the bound is valid. Short costs show it too beside large
terms: with 0.2 on times in epoch milliseconds, a cutoff 3e-7 beyond the maximum 0.4 gives the bound 0.3002. If presolve removes every column, the step and the error are 1.

**Promise.** P3, and [Results](../../docs/user/guarantees.md#results): a bound has no tolerance, and passes no feasible point.

**Cause.** `CutoffRule::get_cutoff` (crates/shared/tree/src/cutoff.rs) takes a lattice point at the limit for admitted, and sets the cutoff to the next point. `offer_incumbent` then rejects
the solution by its decimal objective, and its leaf is closed under that cutoff. `compute_job_bound` lowers the bound to the limit only if `round_up(limit) > limit`.
That is false if the computed point is at or below the limit while the solution's objective is above it, so the bound is the next point.

**Fix.** Under the rules of protocol version 5, the bound of a job with a cutoff never passes the lattice point of that cutoff. Stored jobs of 0.3.0, which has the bug too, replay with their own rule.
Keeping the next point for a representable lattice was rejected: a cost of 0.7500000000000001 has the step 0.25.

**Cost.** A `cutoff` job with integer costs reports its cutoff as the bound, instead of the next integer.

The audit of this model [needed its own fix](audit_refutes_cutoff_beside_lattice_point.md).

**Tests.** The case of this name in `tests/numerics/cases`, and `bound_passes_no_point_that_misses_the_limit_by_its_rounding_error`.
