# Certifying LP bounds

**Problem.** A simplex objective is not a proof. A reduced cost of -1e-9 on a column without an upper bound makes
the true bound minus infinity, and with coefficients of 1e10 the rounding error alone exceeds the objective's unit.

**Decision.** Engines propose multipliers, and `Certifier` evaluates the Lagrangian bound against the unscaled data
with a running error bound (Neumaier and Shcherbina). `Simplex::certify` escalates only when the LP claims to reach
the threshold, or the bound is more than 1e-6 below the objective:

| Step | Cost | Removes |
|---|---|---|
| Plain sums, error proportional to the absolute terms | About one pricing pass | Nothing; it is enough for almost all nodes |
| Bounds implied by the rows and by an objective limit | Once per problem | Infinite bounds |
| Compensated sums (Dot2) | A few pricing passes | The error of 1e10 coefficients |
| Re-solve with costs shifted by 2e-11 toward each open side | A few pivots and a factorization | Rounding noise on basic unbounded columns |
| Refactorize, then ignore reduced costs within the dual tolerance | Counted in `uncertified_bound_count` | Free columns and zero-cost rays |

On the 48 Netlib LPs without presolve, 38 results are certified and 10 need the tolerance. Three-second runs of all
66 MIPLIB instances counted no uncertified bound.

The objective limit for implied bounds is 100 times the bound's magnitude above it. The result is the minimum of
the bound and that limit, and reduced-cost fixing is refused for higher thresholds, so no incumbent is assumed.
We did not use directed rounding: Rust gives no control over the rounding mode.

The last step of the table gave wrong answers, and was replaced: see [wrong_optimum_uncertified_bound.md](../bugs/wrong_optimum_uncertified_bound.md).

## Decimal data and the feasibility tolerance

**Problem.** Certificates covered the exactly feasible points of the binary data. A row that is tight in decimal can be
violated in binary, and with 2.66666667 for 8/3 the intended point is feasible only within the tolerance. Rays then
"proved" feasible models infeasible, and ill-conditioned leaves could be neither closed nor split.

| Rule | What it fixes by itself |
|---|---|
| Compensated sums add half an ulp for each non-integer datum. Plain sums already had that margin. | Large duals that magnify 0.1 + 0.2 > 0.3 |
| A ray has to exceed 5e-7 times its multipliers, on rows with a tolerance and on continuous bounds. | False infeasibility with rounded sides |
| If it does not, the leaving variable gets that much tolerance until the next solve. | Such a node would have no bound, and the search would enumerate its integers. |
| An open node's bound covers the tolerance of rows with rounded data. Pruning uses the exact bound. | A point in an open leaf that undercuts the reported bound |
| Engines prune 0.002 steps above a lattice point. | A point that needs 4e-7 of a row, whose dual of 30 lifts the bound past the lattice's slack of 1e-6 |
| A leaf that floating point cannot close is solved in rationals on the original decimals, with sides widened step by step if it is infeasible. | `failed` on ill-conditioned leaves |
| The same solver checks unbounded rays, and Farkas rays that need the dual tolerance: the first 8 of an LP, then a sample, and all after one is refuted. | A false `unbounded` at a slope of 1e-9; 4 false `infeasible` in 10,000 seeds with nearly parallel rows |
| A point below the bound is solved again with its integers fixed, and refused if it stays there. | A bound 0.7% past the objective |

Together they cost 2% of CPU time: the shifted geometric mean of 57 one-thread runs of MIPLIB models, on three seeds.

A second fuzzer moved sides by 1e-10 to 3e-4, added nearly parallel rows, or replaced bounds with up to 9.2e18. It found
that dense enumeration and implied bounds ignored the tolerance, and that a range of 9.2e18 could not be bisected. Among
30,000 seeds with moved sides, 155 models that are feasible only within the tolerance are still called infeasible, 152
of them by presolve. Another 7 end as `failed`, because presolve fixes all columns at a point that the verifier refuses.
Closing that leaf would be unsafe: presolve's dual reductions may have discarded real solutions in its favour.

Options that we rejected without building them:

- **Covering the tolerance in every bound.** The loss, 1e-6 times the sum of the duals, exceeds the optimality
  tolerance, so no node that ties with the incumbent would close.
- **Covering continuous bounds in open nodes too.** Each penalty column of cost 1e6 would lower the bound by 1.

Wrong guesses:

- The lattice margin first went into the cutoff rule. The ledger shares that rule, so a stored log would have replayed to
  another tree. For the same reason the coordinator, and not the ledger, refuses an undercutting point.
- The temporary tolerance first applied only if the variable's infeasibility was within the ray's tolerance. Bound flips
  absorb most of an infeasibility, so many badly scaled LPs ended with neither a ray nor a bound.

## Conflicts that span the model

**Problem.** A rail model with 237,821 rows lacks about 28 locomotives. The conflict search gave up after 1,000
iterations on the elastic LP, because its dual objective was still negative, and the job ran to its time limit.

| First-order problem, on 8 threads | First check with a certified ray |
|---|---|
| Elastic in all rows | 4,000 iterations, 8.0 s |
| Elastic in the inequalities with a nonzero side | 4,000 iterations, 5.4 s |
| The original problem | 4,000 iterations, 5.7 s |
| The original rows without an objective | 2,000 iterations, 4.4 s |

**Decision.** The last one follows the elastic passes, which stay for small conflicts. In all four, the three fleet
limits lead the ranking by multiplier times side, by a factor of 30 or more.

The ray has 174,215 rows, and we failed to reduce it. The simplex method on up to 32,000 rows with the largest
multipliers ran to the deadline, and the larger half gave no first-order ray in twice the iterations.

## What went wrong

- **Reduced-cost fixing created distant bounds.** On `generate rail`, 8 to 198 of 200 to 300 nodes needed the
  tolerance. The first guess was that implied bounds grow exponentially along the time-space network. The cause was a
  reduced cost of 1e-12, which "tightened" an infinite bound to 1e15; that finite bound then displaced the implied one
  and multiplied the rounding error. Tightenings now stop at a distance of 10,000, and the count fell to 0.
- **One large cost widened the fallback.** With costs 1e10 and -1e-6, an unbounded LP got a finite bound: the tolerance
  was in scaled units, and the check used a dual whose wrong sign the certifier then set to 0. The fallback now checks
  the multipliers that were used, in scaled and unscaled units.
- **Scaled tolerances hid violations.** With a floor of 1e-9 on the scaled primal tolerance, a row with 1e10
  coefficients could be violated by 10. Against exact rationals, 40 of the first 3,500 random LPs ended below
  the true optimum or missed infeasibility. With a floor of 1e-13, which is raised only when a ray cannot be certified,
  about 30 of 8,000 did, all within 1e-6 plus 1e-12 of a row's magnitude. No bound was ever too high.
