# A local restart drops `--audit`, `--seed` and `--name`

**Found by** the tester of the request fixes.

**How it showed.** After a restart for a smaller gap, `audit 1` failed, the seed was 0, and the first command was refused.

**Cause.** The new job took all options from the new command, while a resumed job keeps these three.

**Fix.** The restart copies them from the earlier job.

**Tests.** `test_local_restart_drops_audit`.

**Cost.** None known.
