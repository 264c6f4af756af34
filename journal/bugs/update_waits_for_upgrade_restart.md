# A change of limits waits for the restarts of an upgrade

**Found by** the fixer of [the slow job list](upgrade_delays_job_list.md), as a lead for `update` and `cancel`.

**How it showed.** While the restart of a job of 0.3.0 was blocked, as behind that of a large job, `update --priority` did not return within 60 s. A later `--deadline` could so arrive too late. `cancel` did not wait, which refutes that half of the lead.

**Cause.** Each change first completed the upgrade of its job, and restarts run one at a time.

**Fix.** The restart keeps the options of the job, so an update without a gap or a start waits only as long as a status does. So does the reply to any change.

**Limit.** A gap or a start still waits. Under the earlier rules, the ledger would compare it with the bound and the plans that the restart replaces.

**Test.** `no_cancel_or_change_of_limits_waits_for_a_restart`. It holds the lock of the restarts.
