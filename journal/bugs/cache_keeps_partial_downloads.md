# A worker that was killed during a cache write left a file for ever

**Found by** the operator tester: a `.tmpXXXXXX` of 4 MB was still there after 20 further jobs.

**Cause.** Only a destructor removed the temporary file, and eviction looked only at `*.blob`.

**Fix.** The file has the prefix `.shunter-partial-`, and its writer holds a lock on it. A worker removes the unlocked ones at its
start and at each eviction. An age limit would either keep them long or remove the file of a paused worker. Files with the old
names stay, because the directory may hold `.tmp` files of other programs.

**Tests.** `test_cache_keeps_partial_downloads.py`, `partial_file_is_removed_once_its_writer_is_gone`. **Cost.** None measured.
