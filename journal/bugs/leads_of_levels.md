# Leads about levels, guides, starts and the pool

The suspicions about 0.3.0 that could be lost data or a wrong answer, and what became of each.

| Lead | Result |
|---|---|
| A refuted leaf of a guide leaves its better solution where no client can fetch it | [Confirmed and fixed](refuted_guide_loses_better_plan.md) |
| A worker's solution lets a start skip the pool | [Confirmed and fixed](start_skips_pool_during_commit.md) |
| After a switch, `commit_values` verifies an offer under the next level's objective | Fixed without a test, because the window is one model load. It takes the run of the offer, and the ledger refuses that after a switch. |
| `Resubmit` commits a start without the solution lock | It takes the lock. `--replace` also [compares the plan's key](replace_misses_last_plan_of_guide.md). |
| `replace_search` drops the unrepaired starts of the suspended level | [They stay with it](resumed_level_never_tries_partial_start.md) |
| A later plan with less violation never counts for the first level | [Fixed](later_plan_never_counts_for_earlier_level.md) by the plan order |
| The absolute margin of a limit also changes the objectives of a file | `compute_rounding_margin` is gone: see [the limit of a level](../decisions/level-limit.md) |
| `remove_excess_charges` can lower a slack below its exact value, which empties the next level | It leaves a slack within the row's rounding error. No level was empty in 20,000 fuzzed models. |
| The blob of a later level has no `literal_sides` | Refuted: the limit and the plan's summary read those of the submitted model |
| A guide can begin without the accepted plan | `select_first_incumbent` keeps the plan even without a completion, and the level keeps it in any case |
| `resume` leaves the quarantined leaves of a suspended level | `resume_levels` clears them |
| `earlier_result.bound` has the scale of the current level | It is the bound of the last level, whose scale is 1 |
| `check_stored_solution` offers the last level's objective for the first level | Refuted earlier: `select_objective` discards it |
| `pool_incumbent` counts auxiliary integer columns in a distance | No wrong answer: `pool` filters by the user's columns again. A pool can be smaller than it could be, and only "up to N" is promised. |
| After an unbounded ray, a start beyond `--cutoff` is admitted | Not reproduced: such a start was `ignored`, since its check applies the cutoff before the ledger does, and the audit passed (one model) |
| A trivially completable start is `ignored` for "its work limit" | Only attempts that no stop has interrupted count toward that outcome |
| Under a dense limit row, the second level of `pilot4` or `greenbea` does not end, or fails | Both still reach a limit of 6 s with a plan, and neither fails. That is speed. |
| The fuzzer reports `feasible_changed` at seed 4081952 | The objective 290.4999955 is exactly 1e-6 above the optimum, and so within the tolerance. The fuzzer compares its binary value, which is 1.1e-14 higher, instead of its shortest decimal. The job's bound [does miss the tolerance](lattice_slack_exceeds_optimality_tolerance.md), by 5e-13. |

Not examined, because they can only delay a job: the solution lock during a switch, the sequential release of `--after` jobs, and the memory of 100 dense levels.
