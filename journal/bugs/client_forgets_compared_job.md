# After a restore, the Python client deletes another job with the id of a compared one

**Found by** the second history tester.

**How it showed.** A `Client` got the status of a scenario from `compare_jobs`. A restore lost that job, and the next submit got its id. `delete_job` of the same client then removed the new job without an error.
After a `get_status` or a `list_jobs` it raises `unknown_job`. 0.3.0 has it too.

**Promise.** docs/operations/operations.md, Backup and restore: a client whose job id now belongs to another job gets `unknown_job`. The docstring of `Client`: an id denotes the job that the client first saw with it.

**Cause.** `compare_jobs` sends the identities that the client knows, but does not pass the statuses of its reply to `_record_job`. By their code, `get_pool`, `get_violations`, `get_duals`, `get_conflict`, `get_events` and `get_log`,
whose replies have no status, record no identity either, and neither do the Rust client's comparison and job lists.

**Fix.** Both clients record every status that a reply has. Before a read without a status, Python fetches the status of a job that it does not know yet, which costs one request for each job.
The Rust client does not, because each command makes only one such read.

The same tester suspected that `get_events` returns the events of another job if that one has been deleted too, and was right: the coordinator compared identities only with existing jobs.
It now compares the time of the event `submitted`. A job that a client has only ever seen as deleted still has no identity.

**Test.** The test of this name, for all three.
