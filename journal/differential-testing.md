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

## What remains

- Under heavy scaling, about 5% of the optimal solutions violate a row by 1e-9 to 1e-6. That is within the
  tolerance, but the objective can undercut the exact optimum (by up to 1e-5 here). `--cutoff` at that value then
  answers `cutoff`, and `--fix` with the continuous values can force a worse optimum. Polishing each solution was
  considered and not built: a node whose LP stays below the polished value could no longer be closed.
- Without an objective lattice, `--count --cutoff` includes points within the optimality tolerance of the cutoff:
  2.3 at an objective of 2.3e9.
- Some models with free integer columns keep a constant bound and end at the time limit; the peers solve a few.
- A sub-MIP that ignored a stop request was seen once on `rail` with 20,000 variables. Ten seeds of 12 s on
  8 threads all stopped within 0.1 s of the limit, so its cause is unknown.
