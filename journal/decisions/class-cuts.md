# Rounding the classes of a quota row

**Problem.** The cuts closed 93% of the LP gap of bab6, and the tree then gained about 0.01% with each doubling. The plan was to make its nodes cheaper.

## How it was found

A log with one line for each task showed a few nodes whose bound jumped by 770 of the remaining 980, while their siblings gained under 10. In each, strong branching had pruned one
side of a sum with 15,000 to 44,000 members. Means and profiles had hidden that, because it happened at one node in ten.

bab6 has eight quota rows of 62,516 entries, such as `0.6 A - 0.4 B <= 0` for the counts of two types of duty. Other rows limit `A + B` to 277, so the LP takes `A = 110.8`.
On a saved root, `A >= 111` is infeasible, and `A <= 110` closes 61% of the gap that the other cuts leave.

| Why it was missed | Cause |
|---|---|
| By the separators | The proof combines thousands of rows, and the aggregation exceeds their limits |
| By the selection of sums | It stopped after 4 million pairs of attributes, which was three quarters of the moving columns. The random directions of a long sum cancel only over all of its members, so these sums had mobilities of 1e5 to 1e7, against a median of about 1e4, and ranked in the last 40% |

## Options

| Option | Verdict |
|---|---|
| Presolve replaces each class with an integer column | It would also halve the nonzeros of bab6. But every heuristic would see general integers and new equations. Not measured |
| A longer limit for tableau cuts | Dense rows with arbitrary coefficients, on every model. Not measured |
| Only branching on the sums | The root would keep its bound, and so its reduced costs, further cuts and restarts would gain nothing |
| **The root LP refutes the next integer** | One row of ones for each success, and about 3 short solves for each loop otherwise |

The selection now removes attributes with equal members first. Beyond its limit it pairs only a random share of the attributes, and never skips a member.

## Results

The dual gap of bab6 in whole jobs on 8 threads, in single runs:

| Version | Time | Dual gap |
|---|---:|---:|
| Before | 55 to 60 s | 0.29 to 0.33% |
| Class cuts ranked by their price alone, which never probed a quota | 60 s | 0.29% |
| Ranked by price times members, and the repaired selection | 90 s, 95 s, 195 s | 0.031% each |

The last two changes were measured only together. In two of those runs the optimum was found within 95 s, and in the third within 195 s.
In a survey of the first 2 s of the 116 public models, 12 others had classes to probe, and none of them got a cut.

## Bounds on sums belong in the path

A bound that strong branching derives for a sum lives in the hint of a node. After a change of the root, nodes of bab6 with a bound of -284,354 had an LP at -284,556,
because their LP no longer had those sums, and the tree branched on them for 30 s without a gain. A leaf that moves to another process loses them too.
Above depth 10, such a sum now becomes a branch with one closed child. In one run no node lost its bound, and the tree reached its final bound after 52 s. Two runs without the change took 51 and 95 s.

## What remains

Every run ends on a plateau at -284,336.3, which is 88 below the optimum. These attempts did not move it:

| Attempt | Result |
|---|---|
| 120 probes at a node whose best branch is weak | Most gain nothing on either side, and the best gain 0.5 |
| The sums that stay between two integers in 8 solutions with perturbed costs, each solved on both sides | At most 1.2% of the gap. With perturbations that cost 40, no sum stays |
| The sum of the duty costs, which are multiples of 40 | It is integral on the plateau |

So no single split of this family explains the rest, and more nodes of this kind will not prove bab6.

That plateau was later closed by [decision diagrams](path-networks.md), whose count columns made it necessary to give the classes weights.
