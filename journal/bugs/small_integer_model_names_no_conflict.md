# A small integer model named no conflict

**Found by** the replication tester.

**Symptom.** An integer transport problem of 60 rows, 10 of which have a shortage, listed all 60 rows. With continuous variables it
listed the 10.

**Cause.** Only the sparse and the first-order root looked for a conflict. The dense engine closed the problem before either ran.

**Fix.** Before such a problem gets its engine, the root solves the LP relaxation without costs, and looks for the conflict if that has a
certified ray (`root/early_conflict.rs`). The other engines need no check: presolve decides the LP of a knapsack from
the activity of its row, all ones satisfy a set cover, and `--count` ends as `counted`.

**Test.** `test_small_integer_model_names_no_conflict.py`.

**Cost.** One more LP at the root of those problems, unless a solution is known. It was not measured.
