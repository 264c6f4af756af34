# One slow upload blocks the duals and reports of other users (open)

**Found by** the cluster tester.

**How it showed.** On a coordinator that counts 512 MiB, one client sent a model of 37 MB over a slow link. Another user's `duals --time-limit 2` and `report` each took over 130 s, until that upload ended.
The leader was idle meanwhile. 0.3.0 answers them in 3 s and 0.1 s.

**Promise.** docs/cli.md, Duals: the request finishes, or has `is_optimal` false, within `--time-limit`.

**Cause.** Since commit 53a5cb4d, each large request that can grow takes `GROWTH_LOCK`, and an upload holds it for its whole transfer. `get_duals` has a timeout only on its solver permit.
It calls `reserve_memory` after that, without one, and holds the permit while it waits. Reports, pools and comparisons reserve through the same lock.

**Test.** The test of this name.
