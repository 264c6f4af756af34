# A level that had begun never tried a later start

**Found by** the leads tester.

**How it showed.** After `resume --start` with a partial start, the start was `repaired`, and the last level ended at 14,383 instead of 0.

**Cause.** Only the beginning of a level listed the starts, and each switch emptied that list. A worker repaired the start for the first level, where it tied.

**Fix.** Each search keeps its own list across switches, and a new start enters the list of each level that it was not verified for. A worker's report now belongs to its run, so it cannot clear the entry of another level.

**Tests.** `test_resumed_level_never_tries_partial_start`; `suspended_level_keeps_the_starts_that_it_has_not_tried`.
