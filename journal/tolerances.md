# Tolerances in presolve, propagation and cuts

## Problem

`5657.206 a + 68845.32 c - 5036.611 b = 13769064` holds at c = 200, and presolve proved it infeasible: the quotient
rounds to 199.99999999999997, and the tolerance, divided by the coefficient, was below one ulp. Fixing and substitution
dropped the rounding error of the large terms, and a small coefficient then amplified it. Four propagators each had their own rule.

`generate::planted` measures this. It computes tight rows in exact fractions and rounds them as a file would. Of
its first 10,000 models, the first release called 81 infeasible, gave 11 a wrong optimum and ended 14 as `failed`.

## Options

| Option | Result |
|---|---|
| Widen every reduced row by its accumulated tolerance | Not built. Every equality that a substitution touches becomes a range, and LP solutions sit at the edge of what the check accepts. |
| A tolerance for each row in `Problem` | Not built. It changes the blob and every engine, and amplified tolerances reach 0.1, where a node is neither infeasible nor solvable. |
| Exact decimal arithmetic, an error for each row, and no combination of rows that may need their tolerance | Chosen |

An `f64` stands for the decimal of at most 15 digits that rounds to it. Sums, products and terminating quotients of such
numbers are computed in `i128`, so almost all reductions have no error, and equalities stay equalities. Other results
add their error to the row, which is widened by it at the end.

With at most 5 decimal places, a row's violation at an integer or decimal point is 0 or far above 1e-6. Only rows with more
places ("rounded data") can need the tolerance at the points that a modeller means. Those rows carry it into derived
bounds and cuts, and are never a pivot for other rows.

That was not enough. With sides moved by 1e-10 to 1e-4, presolve called 152 of 30,000 models infeasible that the check
accepts, mostly through the tolerance of a bound times a large coefficient. So columns can be *sensitive*, and then all
their rows count as rounded.

| Rule for sensitive columns | Result |
|---|---|
| All continuous columns of a problem with up to 5,000 nonzeros and any fraction; all of them to confirm infeasibility | Presolve is wrong on 0 of the 30,000. Padded beyond that size, 11 of about 1,300 nearly feasible models were still called infeasible or got a worse optimum. |
| Also columns in a row with a rounded side, or with coefficients that differ 500-fold | 3 of the 1,300 infeasible. `traininstance6` and `radiationm18-12-05` kept twice their rows. |
| The 500-fold rule only on fractional data (chosen) | It does not apply to integer data, such as that of those two models. |

The limit that remains: in a larger model, presolve eliminates continuous columns that are not sensitive, and the search does not
know the tolerance that they had. Only a point that needs that tolerance, and is not exactly feasible, can be lost.

## What each part gains

| Change | Measured by itself |
|---|---|
| Decimal arithmetic and row errors | Without them (`IgnorePresolveRounding`), presolve excludes 2 of 2,000 planted points |
| Cuts carry the tolerance of rounded rows | Without it (`IgnoreCutTolerance`), 18 and 20 of 2,000 lose their point to the two kinds of separation |
| No objective lattice after an inexact fixing | 14 of 200,000 results had a bound one whole step above the objective: the offset was 1e-5 off, and the cutoff was rounded up |
| Terms beyond 4e15 count as infinite | Bounds of 9.2e18 hid the other terms of a row in their rounding error |

Scaling small rows up was removed, because it tightened their tolerance. The LP scales by itself.

## Cost

Before the sensitive columns: of 116 public models, 106 presolve to the same size. Eight keep up to 3% more rows or columns; `milo-v12-6-r2-40-1` keeps 12% more
rows and `supportcase26` 9%. The gap that root cuts close, summed over the tuning models, went from 1,374 to 1,378 points.

## Strict inequalities

Once every proof covered the tolerance, `rocI-4-11` ended as optimal at -6020303, below its known optimum of -6020203. The check
accepts that point: the model separates `<= 0.15` from `>= 0.150001`. Refusing every point that needs the tolerance would lose the intended
solutions of rounded data. So only models with a side of that form refuse them, and only once they have a solution.

The price: the relaxations still admit those points, and the heuristics keep ending at them. Five runs of 50 to 120 s on 8 threads
reached -5050303 at best. The witness mode found no step that excludes the optimum in 80 s. Not tried: Farkas proofs without
tolerance for such models.

## Wrong guesses

- A row of one continuous column looked safe to turn into a bound. With a coefficient below 1 that tightens its tolerance.
- Coefficient tightening preserves a row's violation, unless a continuous column is beyond a rounded bound such as 1.333333.
  The new coefficient now includes that tolerance. Subtracting it from the side as well cut off tight points.

## Starts that gain from the tolerance

With a cost of 1e8 on `x` and the row `1e-4 x >= 1e-4`, a start with `x = 0.995` is feasible and 0.5% below the optimum.

| Option | Result |
|---|---|
| Solve it again only if it undercuts the bound | Failed. There is no bound at submit, and one that covers the tolerance is 0.99e8. The job ended as `optimal` at 99,500,040 |
| Give the failing test a well-scaled row | A mistake: it hid the fault until the promise check. The original case is a test again |
| Solve every inexact start again | Not tried: rounded starts would no longer be the solution when `submit` returns |
| Solve it again if its violations are worth over 1e-5 of the objective | Kept: 100,000,040. It misses a gain through further rows |
