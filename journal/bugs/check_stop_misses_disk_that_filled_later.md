# `replica check-stop` misses a disk that filled while its replica ran

**Found by** the second operator tester.

**How it showed.** Another process filled a follower's disk between two jobs. `status` showed it as healthy with `is_disk_full: false`, and `check-stop` allowed the stop of the other follower.
The next submit ended the full replica with `outcome_unknown`. The cluster then answered `no_quorum`, also after the stopped replica had returned.

**Promise.** O6. docs/operations/operations.md says that the check needs a majority that "has no full disk". Version 0.3.0 has the bug too; [the fix](check_stop_ignores_full_disk.md) is incomplete.

**Cause.** A replica enters `full_disk_ids` only at its start. `watch_disk_space` can clear that flag, but never sets it, and a poll reports the flag without asking the file system.

**Fix.** Each replica checks its disk twice a second, and a poll reports that. The leader polls its peers every 2 s, so `status` shows it too.

**Rejected.** Setting the flag of a start: it also opens the reserve and refuses workers and files, although a disk with less than twice the reserve may never fill.

**Cost.** One poll of each follower every 2 s. **Test.** The test of this name.
