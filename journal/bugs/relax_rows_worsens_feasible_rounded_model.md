# The default penalty raised the cost of a rounded model

**Found by** the core tester, as a regression from 6533434.

**How it showed.** A blend of 12 columns with 9-digit data has the optimum 60.94, with a violation of 1.1e-7. With `--relax-rows 'd*'`, its true cost was 64.86 and the violation 2.5e-9.

**Cause.** A hard row keeps a violation within the tolerance for free, but a slack column pays the penalty for it. The default penalty rises to 1e8 and more, so
that charge outweighed the costs. A lower penalty only makes that rarer, and brings avoidable violations back.

**Fix.** If the model has a long number, the trials also solve it without the slack columns of the default penalty. If that optimum needs the tolerance, and the optimum
at the penalty costs over 1e-5 more or is not found, the job's rows stay hard. One of the two points must violate no row by over 5e-7, so that no proof makes the job `infeasible`.
A trial no longer returns an optimum that breaks the strict rule, so an amplified violation cannot replace a shortfall.

| Of 1,200 relaxed solves of 600 random blends, on 3 threads | Before | After |
|---|---|---|
| Costlier than without `--relax-rows` | 168 | 13 |
| Not `optimal`, although the model is feasible without it | 0 | 0 |

**Failed attempts.**

| Attempt | Result |
|---|---|
| Slack columns that are only fixed at 0 | Their cost changed the completion of inexact solutions, and the tolerance of their bounds doubled that of the rows. They now lose their cost and their entries |
| Leaving out every model that amplifies the tolerance | The tester's model has a coefficient of 1.5e-6, and is such a model |

**Still open.** The rows stay relaxed if the model is too large or too hard for the trials (`test_relax_rows_worsens_large_rounded_model`, expected to fail), or if both points
violate a row by over 5e-7. Each of the 13 has a total violation above 7e-7.

**Tests.** `test_relax_rows_worsens_feasible_rounded_model.py`.

**Cost.** The submit of a model with a long number and up to 50,000 nonzeros takes an LP and up to two more solves, within the work limit of the trials. Not measured.
Where the rows stay hard, a start that violates them needs a repair.
