# An integral objective was not solved exactly from 5.1e14 on

**Found by** the answers tester. A model of 5 columns with a priority weight of 1e10 ended `optimal` at 1200000000007994, which is
3,524 short of the optimum.

**Cause.** `CutoffRule` rounds to the objective's lattice in floating point, with a slack of two ulps. Where that slack reached 0.45
steps it dropped the lattice, and the tolerance jumped from 0 to `1e-9 * abs(objective)`.

**Fix.** From there up to 2^53, a lattice with an integer step and offset is rounded in `i128`. Smaller values keep the old
arithmetic. An exactly feasible solution that is one step below the bound now fails the job at every magnitude. Stored logs replay
through the same rule, so jobs of formats 2 and 3 keep the old one (`rule_version` 0).

**Tests.** `test_large_integer_objective_not_exact`, `integer_lattice_is_exact_up_to_2_to_the_53` and
`a_large_integral_objective_is_proven_and_refuted_exactly`. Of 400 random knapsacks and covers with objectives from 6e14 to 8.5e15,
114 differed from enumeration before, and none after.

**Cost.** Such jobs now search the nodes that the tolerance pruned. Not measured.
