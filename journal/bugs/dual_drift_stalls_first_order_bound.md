# Drifting duals stalled the first-order bound

**Found by** the developer, on [public models](../decisions/cost-on-public-models.md). The bound of neos-873061 stayed at 95.1 for 50 s, where ab15947 reaches 109.0.

**Cause.** The duals of its 5,716 balance rows can shift together without changing their objective. While the primal weight was above 10,000, they drifted from
about 2 to over 200, and nothing moved them back. The bound covers the tolerance of each row times its dual, so that loss grew from 0.5 to between 16 and 45.
The dual objective rose to 102.3 with the cuts, and certified 82.1.

**Fix.** If that loss keeps the bound of a nearly solved round far below the best one, the next round starts from zero duals and new step sizes.
The bound then reached 101.6 in 50 s on two threads of a loaded machine. The duals can drift again, so the bound rises in steps, and more slowly than at ab15947.

| Option | Result |
|---|---|
| Certify the duals clamped to a quarter of their largest magnitude | Built and undone. It removes their differences, and the bound stayed at 95.1 |
| Subtract the part of the duals that changes no reduced cost, found by conjugate gradients | Built and undone. It often cut the loss to a tenth, but the duals drifted again: 99.5 to 102.3 after 60 to 70 s |
| Cap the loss | Not built. If a model needs the tolerance, its duals diverge, and only the whole loss keeps the bound below its solutions |
| Iterate on the widened rows | Not built. It would prevent the drift, but cuts, rounding and crossover would start from a point that violates those rows |

In one later run, the duals drifted in every round, and the bound stayed at 99.9 for over 70 s. 6533434 reached 111.2 after 84 s. Two generated networks did not stall, so this has no test.

**Wrong guess.** The loss was first measured before the drift, and ruled out.

**Test.** `bound_rises_after_duals_have_drifted_along_a_ray`.
