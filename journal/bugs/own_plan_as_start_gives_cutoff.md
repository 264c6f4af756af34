# A job with its own plan as the start and its own objective as the cutoff ends as `cutoff`

**Found by** the tester of the clients, in 3 of 247 random models with levels and continuous variables.

**How it showed.** A model of three variables has three objectives and the side 20.3333333333333. It is `optimal`, also with its reported objective as `--cutoff`.
With `--start-job` in addition, it ends for good as `cutoff`, although that start has exactly this objective.

**Promise.** docs/user/guarantees.md: a reported objective, as the cutoff, admits its solution (A15), and a start changes no status (A31). Version 0.3.0 is `optimal` each time, so this is a regression.

**Cause.** As for [`compare`](compare_calls_repeated_job_better.md): the start has used the margin of the first level, proves that level, and its limit adds the margin again. The second level uses the wider limit, and
its own limit then excludes the start and each plan within the cutoff.

**Fix.** [The margin counts from the best point with the plan's integer values](own_start_is_beyond_its_cutoff.md).

**Test.** `test_own_plan_as_start_gives_cutoff`.
