# No `resume` returned to an unproven level after `gap_limit`

**Found by** the history tester.

**How it showed.** `resume --time-limit 3600` ended as `gap_limit` in its own reply, and `resume --gap 0` was refused.

**Cause.** The ledger ended the job in the command that resumed it, before the leader could switch. The smaller gap was refused because the last level had pruned.

**Fix.** If the last level has ended, `resume` itself switches to the first unproven level, which counts as making progress again and no longer shares the time. A smaller gap [repeats the last level](local_restart_forgets_earlier_level.md). `resume` also retries the quarantined leaves of suspended levels.

**Tests.** `test_resume_never_returns_to_unproven_level`.
