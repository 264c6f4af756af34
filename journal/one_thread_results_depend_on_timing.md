# Two kinds of one-thread solve still depend on timing

Both were found by the history tester, and are open. All their results were valid.

| Bug | How it showed | Probable cause | Attempt |
|---|---|---|---|
| `checkpoint_timing_changes_one_thread_plan` | With `--gap 0.02` on a loaded core, the objectives ranged from -8148 to -8197 | The ledger prunes by the gap whatever is a leaf at a checkpoint, and checkpoints follow the clock | None, for lack of time |
| `one_thread_count_races_with_start_repair` | With `--count` and a partial start, the objective was 1583 or 1688, and the count right | The repair of the start races with the last checkpoint | Pausing the thread once a counting job has a solution and no open node. Both objectives still occurred, so it was undone |

**Tests.** Those of the two names, which are expected to fail. Their marks are not strict, since all runs can agree by chance.
