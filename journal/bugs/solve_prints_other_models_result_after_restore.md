# A client followed a job id through a restore

Covers `solve_prints_other_models_result_after_restore`, found by the guards tester, and
`wait_overwrites_better_solution_after_restore`, found by the operator tester.

**Symptom.** `solve --cluster` printed the optimum of another model with exit code 0. `wait --solution` replaced the only copy of a
solution with the worse one of the backup. From the code, Python did the same, and a retried `cancel` or `delete` could hit the other job.

**Cause.** Clients knew a job by its id alone, and took any change of the objective for an improvement.

**Fix.** Both clients remember the submission time and the model hash of each job that they use, and send them as
`Shunter-Job-Identity`. The leader refuses the request if the id has another owner. A write reads the job first if it is not known, so
all of its attempts name the same one. `wait` and `solve` end with `conflict` when the job is worse than the saved file, and
`stream_incumbents` skips such a solution.

**Rejected.** Comparing statuses in the client protects reads only: a client that is suspended between its status and its `cancel` would
still stop the other job. The history id would miss a rollback without an override, and would end clients whose job survived.

**Limit.** A new command has nothing to compare with, also if it repeats an earlier one with `--request-id`.

**Cost.** One more linearizable read for each request on a known job, and one more request before a write to an unknown one.

**Tests.** `tests/regressions/tests/storage/test_clients_through_restores.py`, `tests/faults/tests/test_restores.py`, and the regression tests of both names.
