# The objective lattice lost a fractional constant beside a large penalty

**Found by** the tester of the late solver fixes, with a fuzzer of penalties on the slacks of equations.

**How it showed.** A model with seven integers, a shortage with a penalty of 1e15 and the constant -0.1 has the optimum -24.1. With `--cutoff=-24.05` the job ends as `cutoff`, with the bound -24.
Without options it ends as `failed`: "a feasible solution is 1.0000000000000142e-1 better than the proven bound". With a penalty of 1e12, or without the constant, both are right.

**Promise.** docs/user/guarantees.md, Results: a bound has no tolerance, and `cutoff` means that no solution is within it. Version 0.3.0 has the bug too.

**Cause.** `find_objective_lattice` (crates/solver/presolve/src/lattice.rs) adds the objective constant to the shift of the moved costs in plain binary64, and checks only the error of the shift.
So 2.5e15 - 0.1 becomes 2.5e15. The cutoff rule takes a lattice with an integer step and offset for exact.

**Fix.** The sum uses presolve's decimal arithmetic, and its error counts toward the limit of the shift, above which the model has no lattice.

**Cost.** A model whose moved costs and constant sum to over 15 digits, from about 3e8 steps on, is pruned with the optimality tolerance instead of the step.

**Test.** `moved_penalty_absorbs_objective_constant`.
