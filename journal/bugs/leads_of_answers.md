# Leads on answers that were no bug of the solver

| Lead | Verdict |
|---|---|
| The first model of `rounded_costs_beside_penalties_give_a_bound_within_the_tolerance` had a bound 2.2e-5 below its optimum | The test asked for too much, and the bound is valid. Costs of 1.14017 beside penalties that sum to 3e10 do not fit weights of 58 bits, so each used column has an error of up to 1e-7. With 30, 100 and 200 cycles, the bound is 3e-6, 8e-6 and 1.5e-5 low. The rest is left to the tree. `rounded_costs_beside_many_penalties_lose_only_the_error_of_used_columns` now holds those models to that error. Exact scaling would change the formula, so workers of two versions would refute each other's certificates. |
| Seed 9401765 of the fuzzer of penalties ended as `gap_limit` without `--gap` | It is `optimal` in 9 of 9 runs at commit 7f6a5a2b. |
| Seed 2101009 of `tests/numerics` is `optimal` with `--relax-rows '*'`, where the oracle said `infeasible` | The oracle was wrong. The charged sides of the integer equation `= 5.000000000001` cross, and it kept both in one row. It now gives each its own row, as the solver does. |
| The script of `audit_grows_coordinator_memory` does not hold | It compares resident sizes, which [cannot decide that](audit_grows_coordinator_memory.md). |
