# The upgrade of a job discarded valid results, and missed an indicator's side

All were found by the upgrade tester. The first two are regressions of [that fix](job_of_earlier_version_keeps_wrong_bound.md).

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| `upgrade_discards_valid_rounded_solution` | A job lost its acknowledged solution, tree and bound | The solution was checked as a start, and an unconfirmed start counted as refused | An upgrade never changes the solution. If the rules of `check` or the cutoff refuse it, the job keeps it and fails, since it would otherwise prune with it |
| `equivalent_side_discards_inherited_tree` | A side of 110.00000000000001 discarded the tree | Any change of the model counted as evidence against the bound | Only a side or bound that moves outward does |
| `upgraded_indicator_side_gives_wrong_optimum` | `flag = 1 -> wagons <= 28.999999999999996` gave 1280 instead of 1290 | The earlier version rounded that side down when it built the linear form | A local solve has the file, and refuses the directory as misread |

A resumed job also kept an objective that charged violations which its plan lacks. The leader now commits the same plan with its least charges first.

**Still open.** The third on a cluster (`stored_indicator_admits_its_near_integer_side`). No fix is possible there: the stored model has the same hash as that of
the side 28, for which 1280 is right. By the code, the same holds for `--fix` values that the earlier version moved into their bounds, which can make a queued job `infeasible`.

**Tests.** `test_upgrade_discards_valid_rounded_solution.py`. It replaces `upgrade_replaces_only_a_refused_incumbent`, which required the loss.

**Cost.** A stored solution that `check` accepts keeps what it gains from the tolerance.
