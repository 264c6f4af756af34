# Logical constraints, relaxed rows and change penalties

## Problem

Planners bring models with indicator constraints, SOS and semicontinuous variables, and need a plan for an infeasible
week and a replan that keeps most of the old plan. All were refused or missing.

## Where the work happens

| Option | Cost |
|---|---|
| Branch on the logical constraints | Every engine, presolve, heuristic and the ledger's verifier would have to know them. Needs no bounds. Not built. |
| Reformulate in the readers | Bounds would come from rows that `--relax-rows` later relaxes, which is wrong, and `check` would test the big-M rows. Not built. |
| Reformulate at submit, and store the mapping in the model blob | Chosen. Nothing below the API changes. |

A plain model keeps blob version 1, because its hash is what lets `solve --data-dir` resume a stored job. The whole conflict
travels as row indices after the job's message, so the ledger's types are unchanged too.

## Default penalty

A lexicographic solve needs two jobs and has no single bound, so a large penalty stands in for it. The concern was that it
would slow the solve. The 5,000-column `integrated` model with its class limits cut to 60%, one thread, `--gap 0.01`, one run
each on a loaded machine:

| Relaxed rows | Penalty | Violation | True cost | Seconds |
|---|---|---|---|---|
| `cover*` | 1e4 | 48 | 240,437 | 1.6 |
| `cover*` | 1e7 (default) | 48 | 239,103 | 4.1 |
| `cover*` | 1e9 | 48 | 237,060 | 5.3 |
| `limit_class*` | 1e4 | 6 | 323,593 | 0.4 |
| `limit_class*` | 1e7 (default) | 6 | 324,046 | 0.6 |
| `limit_class*` | 1e9 | 6 | 324,404 | 0.4 |

1,000 times the largest cost is not always enough: with `x >= 100000 y`, a cost of 1 on `x` beats it. Hence the floor of 1e6.
Far larger defaults put the costs below the relative optimality tolerance of 1e-9.

## Changes

A change is a unit of distance on an integer column. That is linear for binaries and needs one column and no bound for a
general integer; a charge per changed variable would need a big-M and has a weak relaxation. On `generate rail --variables 2000`
with 2% of the trains changed, at `--gap 0.03`:

| Penalty | Changes | True cost |
|---|---|---|
| 0 | 348 | 70,438 |
| 100 or 500 | 11 | 71,093.5 |

## Faults that the comparisons found

- Enumeration: the violation of a relaxed indicator row was measured on the linear row, with its big-M term.
- Gurobi, on 1 of 1,500 random models: a bound derived from `z = 0 -> x >= 2` and `z = 1 -> x >= 2` made both rows look
  redundant, so nothing enforced it. Such bounds now become column bounds. The enumeration test had no singleton rows.
- Xpress omits the `LO` of a semicontinuous column whose threshold is 1. Only files from the program itself showed that.
