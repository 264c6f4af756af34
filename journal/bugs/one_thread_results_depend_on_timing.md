# Two kinds of one-thread solve depended on timing

Both were found by the history tester. All their results were valid.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| `checkpoint_timing_changes_one_thread_plan` | With `--gap 0.02` on a loaded core, the objectives ranged from -8148 to -8197 | The ledger prunes by the gap whatever is a leaf at a checkpoint, and checkpoints follow the clock | The thread prunes by the gap itself. What that costs in time was not measured |
| `one_thread_count_races_with_start_repair` | With `--count` and a partial start, the objective was 1583 or 1688, and the count right | The last checkpoint overtook the commit of a solution | A counting thread waits for each commit. Pausing it only once no node was open did not help |

**Tests.** Those of the two names.
