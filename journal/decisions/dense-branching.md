# Branching in the dense engine

## Problem

A node costs 600 ns, so strong branching (two child solves for each candidate) would have to shrink the
tree many times over to pay. The rule has to come almost free from the tableau.

Figures are geometric means of node counts with the cutoff at the optimum, over nine knapsacks (5x100_00,
_10, 5x250_00, _21, 10x100_00, _12, _21, 30x100_00, _21). `f` is the fraction of the basic value, `T` its
row, `d` the reduced costs.

## Options

| Rule | Nodes |
|---|---:|
| Product of the one-pivot penalties (the probe), without the cardinality column | 135,626 |
| The same with the cardinality column, as in all rows below | 81,975 |
| The same, cardinality first | 78,700 |
| Sum of the penalties | 93,509 |
| The nonbasic column with the highest reduced cost, if that is above half of the gap | 181,235 |
| The same, whenever there is one | 398,552 |
| `f (1 - f) / (1 + sum T^2)` | 74,226 |
| `f (1 - f) / sum (T / d)^2` | 83,406 |
| `f (1 - f) / sum (T / (d + gap))^2` | 65,844 |
| The same with `0.5 gap`, summed during the pivot and also used for pricing | 65,739 |

The winner reads as a width: a column can move by about `gap / d`, and by at most 1, so the sum is the
squared extent of the region in the direction of the row. It branches where the region is thinnest. The
sum costs one more multiplication for each vector of the pivot, and it replaces both the steepest-edge
weight (1.4% fewer pivots) and the pass for the penalties. The factor of the gap is 0.7; from 0.5 to 1
it makes no difference.

| Nodes | mas76 | pk1 | markshare_4_0 | gen-ip002 | neos5 |
|---|---:|---:|---:|---:|---:|
| Penalties | 711k | 338k | 1,196k | 6,372k | 3,416k |
| Width | 283k | 254k | 908k | 4,604k | 4,303k |

neos5 loses 26%. Pseudocosts, strong branching and propagation inside the tree were not built: the
targets were met without them, and problems that need them go to the sparse engine (dense-selection.md).

A cardinality column for problems other than knapsacks gives 36% fewer nodes on pk1 and 34% on
gen-ip054, and nothing on mas74, mas76, gen-ip002 and neos5. It is not added.

## Wrong guess

Published knapsack methods branch on the highest reduced cost, and I expected that to win. It is 2 to 5
times worse when every node solves its relaxation. It is the right order where no relaxation is solved:
see dense-enumeration.md.
