# Differential testing

## Problem

The brute-force tests stop at about ten columns. Long chains of reductions, several rounds of cuts, the choice
of engine and the job options only interact on larger models.

## Method

`bench/differential` generates nine families of 20 to 300 columns, with variations: scaled rows and columns,
shifted and free columns, fractional costs, constants, maximization, and an extra equality that often makes the
model infeasible. Each model goes through `shunter solve` on 1 to 4 threads, HiGHS and SCIP. A peer counts only
through a point that the runner verifies to 1e-9, or through a status on which both peers agree. An optimal case
then gets three of six option checks: cutoff, gap, start, fix, resume and count.

About 13,600 models ran over several commits, on a loaded machine. Separately, 665 counts under a cutoff on
knapsacks of 15 to 40 columns were compared with dynamic programming: 660 matched and 5 ran out of 2 s.

## Findings

| Finding | Cause | Outcome |
|---|---|---|
| One bounded model was reported as `unbounded` | Presolve removed a cancelled cost only relative to the last substitution, so a residue from earlier ones stayed on a free column | Each cost carries the magnitude of its history |
| An unbounded model with `--cutoff` never ended | The feasible point that proves unboundedness was dropped as worse than the cutoff | The search for that point has the cutoff as a row |
| Big-M flows and 7-job schedules took over 100,000 nodes where the peers take 1 to 225 | The dense engine was selected, and rounding cuts rejected fractions such as 1e-5 | The general engine now tries beside the dense one; see also `cuts.md`. Runs that missed 4 s with a known solution fell from 24 of 2,066 models to 7 of 4,787 |
| A lot-sizing optimum of 1954 came back as 1953.9999985, and fixing its values gave 2038 | Cuts were relaxed for an assumed magnitude of 1e6 | Exact on that model since the assumption is gone (`cuts.md`) |

The first guess for the big-M models was the branching score, because a fraction of 1e-5 inflates the mean
pseudocost. The general engine needed only 7 to 700 nodes, so that was not the cause.

## Solutions that use the tolerance

On 7,500 models of five families (seeds 0 to 1,499, one thread, 1 s), 417 solutions violated a row by 1e-9 to
1e-6. Their objectives undercut the exact optimum, mostly by under 1e-5, but once by 7.7 in 5 million. The worst
cases were schedules with big-M rows.

An improving solution with a violation above 1e-9 is now solved again with its integer columns fixed. This had been
rejected because a node whose LP stays below the refined value could not be closed. The general engine already
branches on arbitrarily small fractions in that case, so the fear was unfounded.

| Version | Solutions with a violation | Ended as `failed` |
|---|---:|---:|
| Before | 417 of 7,500 (87 of another 2,700) | 0 |
| Solve again after removing the fixed columns | 17 of those 2,700 | 1 |
| And without that removal if the first result fails; the first 64 repairs in a row are never skipped | 44 of 7,500 | 0 |

The failure had sides of 1e14. The same function repairs rejected points, and there the shifted sides of the
reduced LP lost the last digits that the verifier needs.

Reading this code showed a possible wrong answer. The search that guards the dense engine closes the root when its
sub-MIP is exhausted, but a repair could give the pool a worse objective than the one that the sub-MIP had pruned
with. It now closes the root only if the pool kept every objective. No model is known that triggered it.

## Integer rays of zero cost

Ten of 300 `general` models kept a constant bound. An LP over the recession cone found an integer direction of zero
cost in nine: the optimal face is unbounded, so every branch leaves a child with the same bound. HiGHS or SCIP solved
four of the ten within 1 s.

Presolve now looks for such a ray with entries up to 10,000, drops the rows and bounds that it moves away from, and
restricts one column to a single period. That solves five of the ten, in 45 to 354 nodes, among them all four that a
peer solves. On 1,500 seeds with 3 s, 24 more models finish and one no longer does: it has many rays, only one is short
enough, and the old search had found its optimum by luck. 498 new models agree with the peers or miss the time limit.

## What remains

- About 0.6% of the solutions still violate a row by 1e-9 to 1e-6.
- Models whose rays all have entries above 10,000 still end at the time limit, as they do in HiGHS and SCIP. A
  lattice basis reduction of the equalities would shorten the rays; it is not built.
- Without an objective lattice, `--count --cutoff` includes points within the optimality tolerance of the cutoff:
  2.3 at an objective of 2.3e9.
- A sub-MIP that ignored a stop request was seen once on `rail` with 20,000 variables. Ten seeds of 12 s on
  8 threads all stopped within 0.1 s of the limit, so its cause is unknown.
