# A Python client forgot a job that it had listed or awaited

**Found by** the operator tester.

**How it showed.** After a restore had given a job id to another job, `get_solution` returned that job's plan and `delete_job` deleted it. The client had seen
the first job only through `list_jobs`, `wait_for_job`, `watch_job` or `stream_incumbents`.

**Cause.** `list_jobs` recorded no job identity. The other three recorded it only in their copy of the client. `stream_incumbents` also made that copy at its first item, not at the call.

**Fix.** Every status that a client reads records the identity, also in the client from which a copy was made.

**Test.** `test_python_client_forgets_listed_or_awaited_job.py`.

**Cost.** A client keeps one string for each job that it has listed. It needs a new `Client` to read the next owner of such an id.
