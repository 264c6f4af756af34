# The core search held a timetable of 19 columns at the root for 43 s

**Found by** the core tester. The job had 0 nodes and a gap of 100%, and then ended within 0.1 s.

**Cause.** The dive followed wide integer columns, so its path grew by one decision for each node. Each node copies the path, and a step is charged only for its nodes.
The fixed work before the tree search thus took quadratic time. The fix of `core_search_never_ends_on_small_model` had covered only steps of a few nodes.

**Fix.** A decision replaces the earlier one on the same bound, so a path has at most two for each column. The regions, and so the search, are unchanged.

**Tests.** `test_core_search_delays_small_timetable.py` and `path_keeps_one_decision_for_each_bound`. **Cost.** One scan of the path for each node, beside its copy; not measured.
