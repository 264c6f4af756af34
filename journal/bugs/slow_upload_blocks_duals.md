# One slow upload blocks the duals and reports of other users

**Found by** the cluster tester.

**How it showed.** On a coordinator that counts 512 MiB, one client sent a model of 37 MB over a slow link. Another user's `duals --time-limit 2` and `report` each took over 130 s, until that upload ended.
The leader was idle meanwhile. 0.3.0 answers them in 3 s and 0.1 s.

**Promise.** docs/user/cli.md, Duals: the request finishes, or has `is_optimal` false, within `--time-limit`.

**Cause.** Since commit 53a5cb4d, each large request that can grow takes `GROWTH_LOCK`, and an upload holds it for its whole transfer. `get_duals` has a timeout only on its solver permit.
It calls `reserve_memory` after that, without one, and holds the permit while it waits. Reports, pools and comparisons reserve through the same lock.

**Fix.** Uploads and queries (`GET`) have one growth lock each, so a query runs beside an upload if the pool has room. If both hold memory and wait for more, the query fails with `no_quorum`,
which clients repeat. The waits of `duals` for memory count toward `time_limit`, and end in `conflict`.

**Cost.** A query that does not fit beside the upload still waits for memory, and later large queries wait behind it. Only `duals` has a timeout for that.

**Test.** The test of this name, which now expects status 200 from `duals` and `report`, and `query_runs_beside_an_upload_and_fails_if_both_wait`.
