# `compare` called two different proven optima `equal`

**Found by** the history tester.

**How it showed.** 3e12 + 400 and 3e12 + 2900 were `equal`. With the levels (2e9, 9) and (2e9 + 1, 5), the worse job was `better`.

**Cause.** The comparison added the relative optimality tolerance, also to an exact optimum, and took "not below" for equal.

**Fix.** `verdict.rs` takes the range from the reported bound to the objective, and compares exactly. Two proven ranges that overlap are `equal`.

**Cost.** None.

**Test.** `test_compare_calls_different_optima_equal.py`, and `only_disjoint_ranges_prove_a_difference`. Its case of 7 and 7 + 1e-9 now gives the second job the bound that such a job reports.
