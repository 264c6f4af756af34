# Tolerances in presolve, propagation and cuts

[canonical-model.md](canonical-model.md) describes the design that replaced these tolerances.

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

| Step, on 8 threads | `rocI-4-11` |
|---|---|
| Decide "needs the tolerance" in rational arithmetic, or else by a violation above 9e-8 | Many runs still returned -6020303. A chain of rows can shrink the violation far below that limit |
| Decide it by iterative refinement: an LP in the corrections, magnified 16,384 times, whose certified ray is the proof | No such point in two runs of 60 s, which ended at -6020203 with the bound -6020303, and at -5050303 |
| Also let rays cover only 1e-10 once there is an incumbent, in sub-MIPs too | Optimal in 2.6 and 3.3 s |

The first test for such a model, any side of that form, also matched 1 in 500 random sides with 6 decimals. Now every number
with 6 to 12 decimals must have that form. The narrow rays are not for other models, and the presolved data cannot tell which
is which: fixing `0.333333 y` at 3 leaves a side of 0.000001.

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
| Solve it again if its violations are worth over 1e-5 of the objective | 100,000,040, but it misses a gain through further rows, where a violation of 5e-10 can be worth 5% |
| Solve every inexact start again inside `submit`, for up to 2 s | Kept. A start that gains nothing is committed as given |

## Faults that further seeds found

Each was the only cause of the failures that it names.

| Fault | Found by | Fix |
|---|---|---|
| The sub-MIP that decides an unbounded problem used the fast presolve, which has no sensitive columns | 12 of 30,000 models with nearly parallel rows | Proofs use the full presolve: 0 |
| Two rows that are parallel up to rounding have duals of 5e6, so the tolerance moves a binary by 1, but pruning used the exact bound | Planted seed 34118 | One solve with the basis shows whether the tolerance moves an integer column by 0.01. Then pruning covers it |
| A side of 1e12 is rounded by 1e-4, which the check allows. Fixing an integer column cancelled the side and lost that | 12 of 200,000 planted seeds | Rays cover that error, and presolve adds it to rows with a large general integer term |
| A bound 4e-6 above a lattice point was rounded up. The conflict search also pruned with the heuristics' threshold, which had no margin | Planted seed 454382 | Both get the engines' margin, on rounded data only: a bin packing bound of 9.001 has to become 10 |
| Decimal costs of 4e9 cancelled in the offset, and their rounding exceeded the lattice's slack, so `--cutoff` excluded its own value | 1 of 3,600 differential cases | No lattice in that case |
| An eliminated column had an integer coefficient of 1e6 beside rounded sides | 2 models with moved sides and over 5,000 nonzeros | The 500-fold rule covers integer data in such models. All 116 public models presolve to the same size |
| A leaf that needs the tolerance was widened on all bounds, and gained 1.3e-4 | 1 of 30,000 models with huge bounds | It minimizes the violation first |
| A feasible LP with sides of 1e12 looked infeasible, and the search for a conflict took its 10 s | Planted seeds 129563 and 326171 | Rational arithmetic refutes the suspicion first |

Wrong guesses:

- Bounds that cover only rows with rounded numbers make `1e-4 x >= 1e-4` tight. But 8 of 200,000 models with mixed magnitudes then
  ended as infeasible, and in the one that we traced the only solution undercut the bound. So the cover narrows only once there is an incumbent.
- The error of a large side first went to every row with a sensitive column. In `x + 1e12 y <= 1e12` that lets 1e-4 through:
  5 of 3,600 differential cases had violations of up to 2.6e-5.

Left: derived bounds and cuts that carry the tolerance can hold the bound 5e-6 to 2e-3 below a degenerate optimum. About 1 in 1,000
differential cases then runs to its time limit with the right solution.
