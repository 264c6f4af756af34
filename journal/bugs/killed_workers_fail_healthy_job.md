# Killing workers in order failed a healthy job

Covers `killed_workers_fail_healthy_job` (history tester), `serial_kills_quarantine_healthy_leaf` (guards tester) and
`short_lived_workers_never_get_leaf` (tester of the known bugs). `poison-leaves.md` has the design that this changes.

**Symptoms.** Nine of twelve workers, killed 10 ms apart, ended a job with "presolve failed: 8 workers crashed". The same
quarantined leaves. After three unrelated kills, workers that lived for 10 s each never got a leaf.

**Cause.** A task went to the oldest idle worker, which is also the next that a loop over hosts kills, so each crash looked
conclusive. And the uptime that the next attempt needs was required for ever, though no worker might reach it.

**Fix.**
- An isolated leaf, and every second attempt at presolve, goes to the worker that connected farthest from the one that crashed.
  The next kill then hits a worker without the task.
- Such a crash clears the count of presolve, also while presolve is assigned. For a leaf, a crash is inconclusive if a worker
  without a suspect crashed during the attempt.
- If an idle worker leaves while the task waits for its uptime, the next attempt takes any worker. `waiting_reason` names the wait.

**Not chosen.**
- Counting a crash only after the worker has confirmed the task. A leaf that kills its worker at once is never confirmed, and would
  take down the cluster. A kill can also follow the confirmation.
- A delay between attempts only moves the interval at which kills look conclusive.
- A timeout for the wait, from the crash on. A supervisor's new worker would get a fast poison leaf with no uptime, so no crash
  would ever be conclusive.

**Tests.** The three tests of those names, and in `crashes.rs` eight orders of kills, short-lived workers, and a poison leaf among
24 idle workers, which still fails the job after 8 crashes.

**Cost.** Where unrelated workers crash often, a task that really crashes workers takes more attempts before it fails the job.
