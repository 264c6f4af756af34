# `duals` and `conflict` listed the internal rows of a change penalty

**Found by** the planner tester.

**How it showed.** Both named `loco (increase)`. A week with 192 rows had a conflict of 234.

**Cause.** `list_constraints` removed only the auxiliary rows of logical constraints.

**Fix.** `duals` reports only the user's rows. A conflict drops the rows of change penalties and the second row of a relaxed crossed range, since their own columns can always meet them.

**Cost.** None.

**Test.** `test_change_penalty_rows_appear_in_results.py`.
