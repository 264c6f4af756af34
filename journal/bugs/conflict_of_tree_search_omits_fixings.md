# A conflict of the tree search omitted the fixed variables

**Found by** the planner tester.

**How it showed.** `bounds` was empty for a model that only `--fix` made infeasible.

**Cause.** The bounds were listed for the stored rows, of which there are none, before those were replaced by all rows. The fixed condition of an indicator and the members of a set were missing too,
because the row that names such a constraint lacks them.

**Fix.** `collect_column_bounds` takes all linear rows of the listed constraints and the conditions of indicators. It reports stated bounds instead of derived ones.

**Cost.** None.

**Test.** `test_conflict_of_tree_search_omits_fixings.py`.
