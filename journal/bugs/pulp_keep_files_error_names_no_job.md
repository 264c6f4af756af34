# A failed write of PuLP's `NAME-pulp.sol` names no job

**Found by** the clients tester.

**How it showed.** With `keepFiles=True` and a full working directory, a finished solve raised "local system error: [Errno 28] No space left on device". The message names neither the file nor the cluster's job,
and a local solve has removed its directory. The variables and `solver.result` have the plan, but the problem's status stays `Not Solved`. The client of 0.3.0 raises a plain `OSError` there.

**Promise.** clients/python/README.md: the exception of a solve that fails after its first solution names its temporary directory, or on a cluster the job.

**Cause.** `_solve_problem` in `pulp.py` writes the file after `open_solve` has ended. The [files of `conflict` and `violations`](plugin_loses_plan_after_disk_error.md) are written inside it.

**Fix.** The file is written inside it too, by `write_file`, which names the file. The plan is then in the job or the kept directory, and not in the variables.

**Test.** `test_pulp_keep_files_error_names_no_job`.
