# The dense engine stalled on rows with several big-M terms

**Found by** the core tester. 6533434 has the bug too.

**How it showed.** Two schedules of 6 trains on 2 tracks, with continuous times and rows `start_a + p <= start_b + M (3 - order - track_a - track_b)`, took 45 and 70 s at a big-M of about 2e6.

**Cause.** The dense engine takes a binary within 3e-4 of an integer for integral, which is 600 time units here. Nearly every node then submits a candidate, whose repair costs an LP.
`has_big_m_row` misses such a row, since no coefficient dominates all others.

**Fix.** The general engine gets a problem in which one row has several integer coefficients of over 1e5 times each continuous one. The two schedules take under 0.2 s,
and each of 100 random ones with 4 to 6 trains under 3 s. [Rows of amounts](large_amounts_with_slack_lose_dense_engine.md) were exempted later.

**Not changed.** The core search still charges only its nodes, and not those LPs. With a big-M of 20,160, which is below that ratio, 6 of the 100 schedules were still at the root
after 3 s on a loaded machine.

**Cost.** Such models lose the dense engine's node rate.

**Test.** `test_core_search_delays_big_m_schedule`.
