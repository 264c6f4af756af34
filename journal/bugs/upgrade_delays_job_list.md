# After the rise of the cluster version, `jobs` waited for every stored model

**Found by** the second operator tester, as a lead.

**How it showed.** Three replicas of 0.3.0 had 16 stopped full-size rail jobs and 4 active ones with `--relax-rows`. During their rolling upgrade, one `shunter jobs` took 9.0 s.
docs/benchmarks/promises.md says that no request is delayed by 3 s.

**Cause.** A read checked each job that it returns, one at a time. The check of a full-size job takes 0.4 s, and a restart as much again for each plan.

**Fix.** The leader judges the jobs before the rise, and its periodic check waits for that (`upgrade_verdicts.rs`). Afterwards a status, a list or a solution applies the known verdict to its copy of the record.
It waits 1 s for restarts, and then shows those jobs without a bound, as on full disks. A verdict that needs no restart is committed without the lock of the checks.

| Longest request, on 3 loaded cores | Before | After |
|---|---:|---:|
| `jobs` | 9.02 s | 1.03 s |
| `status` of an active job | 2.42 s | 1.03 s |
| `status` of a stopped job | 2.02 s | 0.05 s |
| `solution` of an active job | 1.42 s | 1.12 s |

**Rejected.** Showing every unchecked job without its claims: a proof that the job keeps would vanish and return. Using the copy for writes too: `resume` would take a restarting job for a retired one.

**Limit.** An update [with a gap or a start](update_waits_for_upgrade_restart.md) of a job that restarts waits for that restart and for those that have begun before it. A single replica raises the version at its first request, so it has no verdicts yet.

**Cost.** The rules of 0.3.0 apply until the leader has judged all jobs: 8 s instead of 4 s after the last replacement here.

**Tests.** `no_status_waits_for_the_checks_after_the_rise` and `periodic_rise_waits_for_the_verdicts`. They hold the lock of the checks, and measure no time.
