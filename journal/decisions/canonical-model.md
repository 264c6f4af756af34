# One canonical model

## Problem

Version 0.2.0 accepted any point within 1e-6, and then guessed from digits which violations the author had meant. Five crates had such
predicates, with eight different thresholds, and eleven passes could rewrite one candidate. The coordinator applied other rules than the workers.
18 of the 27 known wrong answers and losses were numerical, and each fix added a case.

The defect was in the specification. `min 100 z` with `x >= 0.062501`, `x - w - z <= 0` and `w <= 0.0625` had the optimum 100. With the unrelated row
`0.333333 y <= 5` it had 0, and the documentation allowed both. A start, a cutoff, the thread count and a size of 5,000 or 20,000 nonzeros changed answers too.

## Contracts

| Contract | Result |
|---|---|
| Any answer between the literal model and 1e-6, as other solvers have | Lost. It fixes nothing: on one regression model it allows 120, where HiGHS, SCIP and Gurobi give 220. |
| Search the literal model, then a widened one | Lost. 31 of 473 regression cases keep two answers, and the bound can pass the objective. |
| Only the literal model | Not the default, since three shares of at most 0.333333 cannot sum to 1. It is `--feasibility-tolerance 0`. |
| Widen each row once by a local rule, and solve that model exactly | Chosen. [allowance-rule.md](allowance-rule.md) has the constants, and the answers that change. |

## Decisions within it

| Question | Choice | Alternative |
|---|---|---|
| Where do allowances live? | In the sides of the `Problem`. Solver crates cannot tell a widened row from a typed range. | An array of tolerances, which every reduction, cut and certificate would have to carry. The price of ranges is below. |
| What is a widened side? | The `f64` nearest to the decimal sum, which stands for its shortest decimal | The exact sum can need over 17 digits, and so a second number type in every crate. |
| When are integer rows rounded to attainable sides? | After the reformulation, and only long sides | Before it, a relaxed `x >= 2.666667` would be charged from 3. Rounding short sides too would change the hash of models without allowances. |
| What does the blob keep of the file? | Sparse lists of the literal sides and bounds, as optional last sections | A new blob version. The lists keep old blobs readable, and the earlier list of unfixed bounds already had this meaning. |
| How does a big-M meet a side? | As a decimal sum if an `f64` stands for that sum, and otherwise through a complement column | The earlier limits of 13 digits and a ratio of 1,000 allowed an inexact row. |
| What does `check` refuse? | What violates both the canonical model and the file's numbers by over 1e-6 | Two separate tests could refuse a job's solution under a large tolerance. |

## Wrong guesses

- **The leader needs no LP for a start.** The first version committed a start only if the acceptance test took it, and left all others to the workers. Two tests then
  lost a start that `check` accepts, because the job stopped before a worker saw it. The leader again completes such a start, under its timeout of 100 s.
- **An accepted start can be committed as given.** With times of 1.7e9, the rounding tolerance of a row is 3.4e-6. A start that violated such rows by 9e-7 moved the optimum from
  8.399965 to 8.399927; the seeded comparison found 6 such cases in 2,250 seeds. A start now takes the completion of any other candidate, and keeps its values only if that confirms its objective.
- **A solution meets a cutoff at its own objective.** The file has no slack columns, and a large penalty multiplies the rounding error of their recomputed values. A start within the optimality tolerance of the cutoff is optimized first.
- **1e-9 is 1e-9.** In binary, 6.000000001 - 6 is 1.00000008e-9, so that side was not taken as 6. The distance is now decimal.
- **A conflict is small if a further 1e-6 resolves it.** `7.666667 n + 8 s = 46` misses by 2e-6, and version 0.2.0 solved it with s = -2.5e-7. The hint in `detail` now tests 1e-5.

## Measurements

The new binary had the dev profile, and the machine was overloaded, so times are processor times and upper estimates.

| What | Result |
|---|---|
| Seeds 0 to 999 of the rounded planning models, against the rational optimum of the unrounded model, within 1e-5 | 967 agree, as for the rational oracle; version 0.2.0 has 956. None stalls. The misses are 14 share splits, 14 blends, 3 staffing models and 2 capacities. |
| Public models with any allowance | 22 of 116. In 11 of them at most 20 rows have one. |
| Those 22, for 15 s on one thread | No bound passes the reference, and each of the 17 solutions satisfies the canonical model. Both versions solve the same 3, and find a solution for the same 17. |
| `inspect` of 200,000 and 2,000,000 equations that all get an allowance, three runs | 1.2 to 1.3 s and 15.7 to 16.5 s. The release build of 0.2.0, which computes none, takes 0.7 to 0.8 s and 9.0 to 10.2 s. |

## Cost

A widened equation is a range, which presolve does not substitute. In single runs, `blp-ir98` took 989 nodes instead of 63 and `swath1` 3,124 instead of 1,158. They have one and two such rows.
Their optima moved by the allowance, from 2342.315488 to 2342.315487001 and from 379.07129575 to 379.071294751.
