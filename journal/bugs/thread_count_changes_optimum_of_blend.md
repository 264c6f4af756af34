# The thread count changed the optimum of a blend

**Found by** the numbers tester. A blend with 11 ingredients was `optimal` at 46,574 on one thread and at 50,225 on two. `check` accepts both.

**Cause.** The better blend has 4 ingredients for 5 tight rows, and needs a violation of 2.6e-7. A ray covers that, so none was certified. The
simplex method then widened its tolerances, and ended with duals that were a large multiple of the ray. They pruned in two ways, so only a heuristic could find the point.

1. An optimal basis prunes without covering the tolerance, unless that tolerance moves an integer column. Here it moved only continuous ones,
   and was worth 23,645 of a bound of 52,580.
2. A dual proof omitted the tolerance of its rows, and fixed columns at other nodes.

**Fix.** With widened tolerances, the change of a continuous column also makes a basis ill-conditioned. Each dual proof, and so each conflict
learned from it, includes the tolerance of the rounded rows times their multipliers.

**Wrong guess.** The reported point violates one row by 1e-6, which suggested the range between the 5e-7 of a ray and the 1e-6 of `check`.
Its least largest violation is half of 5e-7. The debug mode (`Settings::witness`) named both steps.

**Test.** `tree_keeps_an_optimum_that_needs_the_tolerance`.

**Cost.** 113 such blends on 1, 2 and 3 threads took 17.0 s against 16.9 s. No other result changed.
