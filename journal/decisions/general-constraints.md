# General constraints and the AMPL driver

## Problem

One `max_`, `abs_`, piecewise-linear cost or product of binaries made a whole gurobipy file unreadable, and AMPL, JuMP and GAMS could not call the solver at all.

## Where to linearize

| Option | For | Against |
|---|---|---|
| In `reformulate`, with a new `Definition` for each kind | Auxiliary columns are invisible everywhere, and a start is completed at once | A new blob format behind a cluster version. Products and costs put terms into the user's rows and objective, which `Mapping`, the stated model, the duals and the allowances all assume to be complete. Not built |
| In the reader, with ordinary names | No other code changes | A change penalty would charge the selectors and `--relax-rows '*'` would relax their rows, which are wrong answers. `check` would refuse Gurobi's solutions |
| **In the reader, with names that end in a space** | No file can have such a name, so stored models, old replicas and the audit need nothing new. Each output tests the name | The columns are visible in `inspect` and conflicts. A start is completed by a worker |

## Forms

- `MAX`, `MIN` and `ABS` are one function: a row and an indicator for each term. Files rarely bound the result from above, and no row implies that bound, so one more row does:
  the maximum exceeds a base by at most the sum of the excesses of the terms without a stated bound.
- The first plan for `PWL` was an SOS2 over the points. Gurobi 13 refuted it: at a jump from 8 to 9, it calls 8.5 infeasible, and an SOS2 admits it. The row `sum(weights) = 1` would also have
  got the allowance of shares, which a value of 1e6 multiplies to 0.5. The multiple-choice form has neither problem.
- A convex cost uses increments without binaries, so an overtime tariff on an unbounded variable stays a linear program. The slopes are compared exactly, because the two unbounded pieces of a function that is concave by 1e-16 form an improving ray.
- The rows of a cost also admit pieces that fill out of order, and the worse side of a jump. `PiecewiseCost` recovers each function from the stored model, and every solution gets its true cost where it loses its excess penalties.
  A new `Definition` would have needed a cluster version. The price is one pass over the names of a reformulated model when it is decoded.

## The driver

A linear program uses `LpSession` directly. Any other model goes to a child `shunter solve` as MPS, so each present and future option, and the cluster, work without code in the driver.
The `.nl` reader is not a `Format`, because the line reader of the others cannot read binary content. The binary form is tested against a converter that follows Gay's description, since no AMPL was available.

## What remains

- `Model` has no `addGenConstrMax` and its relatives. It only has to write `GENCONS` and `PWLOBJ`, and `read` has to send the stated constraints instead of their linear form.
- A submit knows the `AuxiliaryColumns`, so it could complete a start at once. The coordinator's pool still counts auxiliary columns in a distance, so a solution that `pool` later omits [can take a slot](../bugs/pool_slot_of_omitted_solution.md).
- A job's own solution is never a complete `--fix`, because the auxiliary columns stay free. With rounded values that can be infeasible where a complete one is accepted; no case is known.
- The piecewise-linear sections of CPLEX and Xpress, `QSECTION`, and the linear defined variables and logical constraints of `.nl` are refused.
- Run the driver under a real AMPL, JuMP and GAMS.
