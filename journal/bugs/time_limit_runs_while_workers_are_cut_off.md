# The time limit ran while the last worker was silent

**Found by** the guards tester. With the only worker paused, a job with `--time-limit 2` ended without a solution.

**Cause.** The clock ran while any worker was registered, and a silent one stays so for 4.2 s.

**Fix.** It stops once no worker has sent a message for two heartbeat intervals, which is 0.8 s in a small cluster. Charging nothing
after the last message would need a clock that runs backwards in the ledger, or one that lags by a heartbeat.

**Tests.** `test_time_limit_runs_while_workers_are_cut_off.py`, `time_limit_does_not_run_while_the_only_worker_is_silent`.

**Cost.** None measured.
