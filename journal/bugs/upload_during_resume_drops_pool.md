# Another request's memory drops the pool of a successor

**Found by** reading the fixes of [the upgrade's check](upload_during_upgrade_withdraws_proof.md) and [its restart](upgrade_restart_drops_unconfirmed_plan.md), as a lead.

**How it showed.** A retired job of 0.3.0 had a pool of two solutions. If another upload held the leader's memory during `resume`, the successor had only one, without a message.

**Cause.** The guard of a completion takes only the memory that no request holds. Two callers repeated a stopped completion with the whole pool, each by its own test of the result.
The completions of a pool, of the plans of later levels, and all those of a successor counted such a stop as a failure. A restart thereby lost the solution for good.
A check that a second attempt had joined also reported its lack of memory as a timeout, which retires the job.

**Fix.** `run_stored_solution_check` wraps the verdict, the restart and the successor. Every guard inside records its stop, and any stop repeats the whole step with the whole pool. A restart that is stopped again retires the job, which keeps all its solutions.

**Not changed.** A user's start and a routine level switch lose nothing at such a stop: the published plan stays, and a worker completes the start.

**Cost.** Such a `resume` waits for the other large requests, and a check that exceeds the memory runs twice.

**Tests.** The test of this name, and `joined_check_reports_its_lack_of_memory`. With 1,300 equations its completion took 32 s, so the archive has 500.
