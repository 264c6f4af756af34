# A Python solve on a cluster lacked the local one's handling of files and options

| Bug | Found by | How it showed | Cause | Fix |
|---|---|---|---|---|
| `python_cluster_solve_skips_path_checks` | The guards tester | `conflict` equal to the model's path emptied the model; a missing directory discarded the result | Only the binary checked paths | `solve` checks `conflict`, `violations` and `log_file` against each other and all inputs, and replaces row files atomically |
| `python_solve_loses_result_in_short_outage` | The clients tester | `NoQuorumError` for a job that had ended | The rows were fetched once | They are retried like the solution |
| NumPy options | The clients tester | `TypeError` for `seed=numpy.int64(3)` | `json.dumps` takes only built-in types | Values are converted first, also for a local solve |

**Tests.** The two of `tests/regressions` with these names, `test_output_paths_are_checked_before_the_solve` and `test_options_take_numpy_values`.
