# The dashboard and the report showed what a job no longer claimed

**Found by** a tester in Chromium, on three replicas and three workers. The tests are in `clients/python/tests/test_dashboard_claims.py`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The charts drew a withdrawn objective and bound up to the present | Null points were dropped, and each path ran to the right edge | A null point ends the line. Titles name the level | `test_lines_end_where_their_values_were_withdrawn` |
| "uncovered 0, proven" beside a plan that leaves a train uncovered | The table had only the level's optimum | A column has `plan_objective` | `test_level_table_has_the_values_of_the_plan` |
| "Proven better" than an unrelated job of `--after` | `after` counted as a base | Only `start_job` does, and the sentence names penalties | `test_only_the_source_of_the_start_is_compared` |
| An estimated end for a preempted job, and "running now" without workers | The cluster's workers counted as the job's | The estimate needs assigned workers and no pause | `test_paused_job_has_no_estimate`, `test_no_job_is_running_without_workers` |
| "No data yet" during the first level, and "not proven" for a level that had not begun | The history is that of the last level | A note says so, and the state is "not begun" | `test_charts_of_a_job_at_its_first_level_name_their_level` |
| A download error outlived a new sign-in, and advised the admin's token | Only transient errors were cleared | A new token clears it, and it asks for a sign-in | `test_failed_download_is_cleared_by_a_new_token` |
| A replan's report began with "The start was ignored", and listed fewer changes than `compare` | The start is still the penalty's reference. `compare` also counts removed variables | The report states both | `test_report_of_a_replan_accounts_for_each_change` |
| An election showed "the cluster has no quorum" | A replica cannot tell the two apart at first | The first 5 s name the election | `test_short_loss_of_the_leader_is_named_an_election` |
| "No data yet" for a job that had ended | One text for all jobs | "No data" | `test_report_of_an_ended_job_promises_no_data` |

**Cost.** The banner of a lost quorum comes 5 s later. The charts still have no history of the earlier levels, which would need a new stored field.
