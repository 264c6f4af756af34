# Deleting a base job took its plan from the scenarios that waited for it

**Found by** the leads tester.

**How it showed.** `wait A; delete A` left 7 of 8 jobs with `--after A --start-job A` without a start, and without a warning.

**Cause.** The leader reads the plan for one job at a time, after A has ended. A deletion ignored the jobs that had yet to read it, and `unknown_job` counted as "no start".

**Fix.** A deletion copies the solution and the model hash of A into each job that still has A as its start source, stopped ones included. That keeps the blobs until the job is released or deleted.
A submit with `--after` whose start source is deleted during its preparation is `unknown_job`. A job that finds no plan gets a warning.

**Other options.** Refusing the deletion would break the same scripts, for as long as any scenario is queued or cancelled.

**Test.** `test_scenarios_keep_their_starts.py`, under this name. The fault scenario `users` checks it under faults.

**Cost.** A stored field, under cluster version 5. A deletion visits all jobs, and frees the model and the solution only after their last reader.
