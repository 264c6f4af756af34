# A local solve that repeats its `--data-dir`

| Bug | Found by | How it showed | Cause | Fix |
|---|---|---|---|---|
| `local_restart_discards_start` | The guards tester | A smaller gap with `--start plan.sol --solution plan.sol` overwrote the file with a worse plan | The new job took the earlier solution in place of the start | It takes both |
| `local_report_shows_replaced_job` | The guards tester | `report 1` and `audit 1` exported the run before the restart | The restart is job 2 | With `--data-dir`, 1 denotes the latest job |
| `local_resume_refuses_compressed_start` | The clients tester | The second run refused the gzip start of the first | A change carried its start as JSON text | `start_base64` carries any file to the same reader, also for `update`, `resume` and Python |

The first mistake had two more cases. A solve that had reached its gap and had no open node ignored a better start; the ledger now
commits it to the finished job (`ChangeKind::Restart`). A new job would have repeated the whole search for the same gap. And with
`change_penalty` and `start_job`, the start file was the reference but never a solution.

**Tests.** The three of `tests/regressions` with these names, and `requests.rs` of the end-to-end tests. **Cost.** None known.
