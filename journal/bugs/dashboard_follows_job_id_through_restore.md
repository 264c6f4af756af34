# The dashboard followed a job id through a restore

**Found by** reading the code for the mistake of the [other clients](solve_prints_other_models_result_after_restore.md), and then reproduced in Chromium.

**How it showed.** A page was open on job 2. After a restore and another submit, it showed the new job 2 and offered its solution, without a notice.

**Cause.** The page knew its job by the id alone.

**Fix.** The page keeps the identity of each job that it has shown or whose link was clicked, and sends it as `Shunter-Job-Identity`. A download sends
that of the job on display. CORS allows the header, for requests to another replica.

**Limit.** The URL has only the id, so a reload or a bookmark shows the current job of that id.

**Cost.** One more linearizable read for each refresh and download.

**Test.** `test_open_page_refuses_the_next_owner_of_its_job_id`.
