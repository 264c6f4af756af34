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
