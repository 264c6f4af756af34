# A point that moved to the cutoff skipped the strict rule

**Found by** the numbers tester, after [an incomplete fix](cutoff_becomes_objective_with_relaxed_rows.md). 6533434 does not have the bug.

**How it showed.** With a row that limits the sum of the penalty variables, `--cutoff 29000` ended `optimal` at 29000, although the optimum is 29845.33. `check` refused the solution.

**Causes.** The widened search submits a point with two objectives: its own, here 25884.78, and that of its least violation, here 30847.33.

1. `remove_tolerance_gain` applies the strict rule, but skipped the point because the second objective was above the threshold. `move_toward_limit` took it because the first was below.
   The rule was still undecided, so `complete_at_limit` granted the whole tolerance, and nothing checked the integer values.
2. `move_toward_limit` took the difference of the two objectives for the loss of nearly parallel rows, which allows more than the least violation.
   But 1e-6 times a penalty causes that difference too. Random blends without a strict rule showed this cause.

**Fix.** `remove_tolerance_gain` skips a point only if both objectives are above the threshold. The loss is measured from the completion that a job without a cutoff reports.

| Random models | Count | Before | After |
|---|---|---|---|
| Capped penalties, cutoff at the optimum: `check` refuses the solution | 117 | 40 | 0 |
| The same, cutoff below the optimum: `optimal` | 117 | 67 | 0 |
| `--relax-rows` with a forced violation, cutoff below: `optimal` | 115 | 7 | 0 |
| Rounded blends with penalties, cutoff below: `optimal` | 118 | 118 | 0 |

A cutoff at the optimum excluded none of them. In 419 other models, no status changed.

**Tried.** Withholding the bound tolerance of each column with a cost passed the tester's case. It left `--cutoff 29845` `optimal`, and 36 of 114 blends.

**Still open.** Integer values that need the tolerance are found only by heuristics, so a job with a cutoff and one without can disagree about them. `check` accepts those plans.

- A cutoff just below the reported optimum admitted a better plan in 8 of 122 sourcing models whose share limits are within the tolerance of an integer quantity
  (`test_cutoff_admits_better_plan_within_tolerance`). The widened search finds such plans so that [another job's optimum is attainable](../decisions/own-solution-round-trip.md).
- In 1 of 122 others, a cutoff at the reported optimum excluded it (`test_cutoff_excludes_inexact_share_plan`). Why the widened search misses that plan was not traced.

**Tests.** `test_cutoff_becomes_objective_with_capped_penalties`, `test_cutoff_below_optimum_admits_inexact_plan` and `test_cutoff_becomes_objective_of_rounded_blend`.
