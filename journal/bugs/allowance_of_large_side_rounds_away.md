# The allowance of a side above 2^32 can round away (open)

**Found by** the clients tester's fuzzer of repeated solves, at Pyomo's seed 900085. Version 0.3.0 has it too.

**How it showed.** An LP of four variables has the optimum 4968645061.24272727..., which Python computes as 4968645061.242727. With the row `cost <= 4968645061.242727`, it is `infeasible`.
The literal model is infeasible by 2.7e-7, but the table of allowances gives that rounded number 4.99e-7.

**Cause.** The canonical model stores the sum of a side and its allowance in binary64. From 2^32 on, the spacing is 9.5e-7, so the sum can round back to the side. The oracle does the same.

**Failed attempt.** A side whose sum rounded back to it moved to the next binary64 number instead. The test then passed, but that step exceeds the allowance, and gave new wrong answers:

| Model | By the table | With the attempt |
|---|---|---|
| `x - y >= 5000000000.000001`, `x <= 5000000000` | `infeasible` | `optimal` |
| Maximize the integer y with `0.333333 x + 0.000001 y <= 333333000000` and the integer `x >= 1e12` | 0 | 60 |
| The case `restart_admits_ray_of_infeasible_leaves` | `infeasible` | `optimal` |

**No rounding can fix it.** The canonical side 4968645061.242727499 lies between two adjacent binary64 numbers. The lower one loses each point that needs the allowance, and the upper one admits twice the allowance.

**A further column is exact, but changes the model.** In a file with `cost - s <= 4968645061.242727` and `s <= 4.99e-7`, the test's model is `optimal` with `--feasibility-tolerance 0`, and `infeasible` with `s <= 1e-7`.
That was not built into the canonical model. A repeated submit rebuilds the model to restore a lost blob, and to match a job without a submission hash. Both would then fail for each stored job with such a side,
unless the builder kept both rules. A stored job also keeps its false `infeasible` either way, because its blob lacks the column.

**Test.** `test_allowance_of_large_side_rounds_away`, which is expected to fail.

**A design that is not built.** Give such a row an auxiliary column between 0 and its lost allowance, as a new variant of `Definition`, from cluster version 6 on. `literal_sides.columns` fixes it at 0 for the limit of a level.
The builder needs the job's rules, so that a repeated submit rebuilds the stored model. Counts, indicators, relaxed rows, bounds and `--conflict` each need their own handling, and the oracle's `raise_side` must become exact.
