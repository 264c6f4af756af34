# The dashboard and the report misstated jobs

**Found by** the tester of the dashboard, in a browser. The tests are in `clients/python/tests/test_dashboard.py`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| "Download solution" gave the next job's schedule | Without a selection, each refresh showed the running job | The page keeps its job, and links to the running one. A deleted job is not replaced by another | `test_download_has_the_watched_job_...` |
| The report's first solution changed as the job ran | The history dropped its densest points, which are the early improvements | Improvements stay while they are at most half the points, and the first always. The report omits rows that repeat | `test_report_keeps_the_first_solution_...`, and those of `ledger/src/history.rs` |
| Restarted workers stayed lost | Losses were keyed by a process id | A new process removes one loss of its machine | `test_restarted_worker_is_not_lost` |
| "Resumes when a majority is back", although one was | The banner was a fixed text | It names the barrier, and lists the reason of each replica that answers | `test_banner_has_the_reason_...` |
| A download gave no file and no message | It had no timeout or retry, and the next refresh erased its error | It follows the failover, and has its own message | `test_download_continues_...` |
| Outdated "healthy" badges, a banner out of view, and "the figures below" on an empty page | The page was only dimmed | The banner stays in view, and health is `unknown` | `test_page_without_a_quorum_...` |
| A report had an estimate and no date; "Outages" omitted a pause without workers | The ledger records only the intervals without a leader | The report has its date, and the total time in which the job did not run | `test_report_has_its_date_...` |
| Only 1,000 changes were listed; three counts of changes disagreed; tables were cut off | A limit; the counts are of units, of integer variables and of all variables | All are listed, each count says what it counts, and the tables wrap | `test_report_lists_all_changes_...` |
| Selecting a job seemed to do nothing; objective and bound lay on 0 | The job was above the window; an early solution's penalties set the axis | The page scrolls, and the axis omits such solutions | `test_selected_job_scrolls_...` |

**Cost.** An unattended dashboard no longer moves on to the next job. A report grows by about 100 bytes for each changed variable.

**Limits.** The history of a job that an earlier version has thinned keeps its gaps. A replica's reason is shown only if the browser has
accepted its certificate. A worker that restarts before its old connection times out stays in the list of losses.
