# A level of 2e13 ended as `failed`, 10 above its bound

**Found by** the fuzzer of levels, in 1 of 10,000 new seeds (1,832,528). Version 0.3.0 fails too.

**How it showed.** A model with epoch milliseconds had its optimal plan, but one quarantined leaf.

**Cause.** Presolve fixed all columns at a point that only its rounding admits, so the original problem was searched. That search has no lattice, and ended within 5e-10 of the objective, or 9,350.
The job has the lattice of the presolved problem, and so no tolerance, and that bound did not close the leaf.

**Fix.** Under a job with a lattice, the gap of that search is at most a quarter step.

**Cost.** That search can take longer for an objective above 5e8 steps, within its work limit.

**Test.** The case of this name in `tests/numerics/cases/levels.toml`.
