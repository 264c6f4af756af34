# The simplex method can miss a ray

**Found by** the review of replaced tests. `exact_oracle.rs` let an `Optimal` point of an infeasible LP have any violation, on any number of seeds.

**How it shows.** Of 8,000 badly scaled LPs, 30 infeasible ones end as `Optimal` with a violation above the tolerance. The tolerance makes 23 of them feasible,
and one row then takes the violation of all. The other 7 are infeasible with it too. Each bound is valid, and the verifier refuses each such point, so the search
only has to branch or solve the leaf exactly.

**Cause.** If the tolerance undoes a ray, the simplex method widens the tolerance of that row's basic variable, and seeks no other ray through the row.

**The test** now bounds each violation by 1e-6 times the sum of the coefficients, limits the seeds of each kind, and widens the LP with its own code.
Before rays covered the tolerance, no such seed was allowed. `lp_that_is_infeasible_with_the_tolerance_has_a_ray` keeps that requirement.

**Fix.** If a solve has rejected a ray and its optimum violates a limit by over 1e-6, a second LP with widened limits starts from its basis. The ray of that LP
is certified for the first. None of the 8,000 LPs misses its ray now. A first version required an entry in `widened_tolerances`, and found none of the 7:
their violations are below the primal tolerance in scaled units, which takes another branch.

**Cost.** Such a node builds a second LP, and spends up to 200 iterations on it.

The same review found that nothing counted the `infeasible` results which `strict_oracle` excuses. Of 20,000 seeds, they are 71 with moved sides, where a move of 1e-6
makes a margin, and 5 with nearly parallel rows. The tests now allow 0.5% and 0.1%, and a bound of an integer column no longer makes a model strict for the oracle.
