# PuLP 4 reported `GapLimit` for a plan beyond the cutoff

**Found by** the clients tester, as a lead.

**How it showed.** `relax_rows` with a `cutoff` below the optimum gave `GapLimit` and a solution of 1,680, whose optimum is 119.

**Cause.** PuLP 4 uses `GapLimit` for a reached cutoff too, and so did the plugin. With objective levels such a job keeps the plan of an earlier level, which then looked like one within the gap.

**Fix.** The status `cutoff` with a plan is `Stopped`.

**Cost.** None.

**Test.** `test_plan_beyond_cutoff_reaches_no_gap` in the client's `test_pulp.py`, under PuLP 4.
