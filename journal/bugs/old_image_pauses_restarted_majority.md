# One start of an old image pauses a majority with higher terms

**Found by** the tester of the replication fixes, with random growths, restarts and images. It showed in 6 of about 50 starts of an image alone.

**How it showed.** As in [the earlier case](term_skip_lets_old_image_overrule_majority.md), replica 1 returned from an image of before the growth, led alone once, and then got the current `cluster.toml`.
But the grown cluster had had a few full restarts. The intact replicas 2 and 3 then stayed at the barrier, and logged that "a majority of the disks was rolled back". No data was lost.
With five replicas, one such image paused the other four. The cluster continues once the directory of replica 1 is emptied.

**Promise.** B1, R2 and `docs/operations/replication.md`, Histories: such a replica "counts as empty for a majority of the grown cluster". Version 0.3.0 skips no terms, so it lacks this cause.

**Cause.** `find_missing_commit` requires `last > committed`, so `hide_diverged_logs` hides the image only if its one random skip exceeds the sum of the majority's skips.
Otherwise each replica with the most recent log is its own source, and `check_own_log` refuses that log, because it lacks what member 1 committed alone.
After two full restarts, that is the usual case.

**Fix.** The majority also counts a log as empty that ends before its committed entries, if that log holds a committed entry which the majority lacks. The other conditions are unchanged.
A log that is merely behind still counts.

**Cost.** None known. **Test.** The test of this name.
