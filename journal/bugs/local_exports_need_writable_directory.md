# The exports of a local solve needed a writable directory

**Found by** the local tester.

**How it showed.** `log`, `duals`, `pool`, `report` and `audit` failed on a full or read-only disk.

**Cause.** They started a replica on the directory itself, which rewrites its log.

**Fix.** They always run on an overlay in memory, as they did for the directory of an earlier version.

**Test.** `test_local_exports_need_writable_directory.py`.

**Cost.** The overlay holds the rewritten log in memory.
