# A change penalty excluded the plan at the cutoff

**Found by** the presolve tester, as a regression from 0.2.0.

**How it showed.** A replan with `--change-penalty 1000` and the cost of its start as `--cutoff` ended as `cutoff`, in 8 of 100 models with cents.

**Cause.** The penalty was added to the costs in binary64. 423.66 - 1000 became -576.3399999999999, which the job took for an exact decimal.

**Fix.** The cost and the constant are computed in decimal. If a result has no exact binary64 form, the variable gets a column for its distance instead.

**Cost.** Each charged variable whose cost has about 15 digits or more gets a column and a row.

**Test.** The case of this name, and `change_penalty_rounds_cost_of_large_value`, in `tests/numerics/cases/changes.toml`. The seeded comparison replans each model with a cutoff at its exact optimum.
