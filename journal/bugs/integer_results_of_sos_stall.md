# Small models stall if the result of an SOS must be integer

**Found by** the core tester, in two random models. Both stalls are open, and no fix was tried.

**Piecewise linear costs.** In `piecewise.lp` (21 rows), three quantities and their costs are all integer. In rational arithmetic, each of those curves has
an integer point only at 0, and the optimum is -4.95061. Two of four seeds prove that within 3 s. The others find it, and have a valid bound of -4.60 after 150 s.
The cause is not established. 6533434 ends at once with -4.27092, a point that `check` refuses: it needs a third member of an SOS2 at 3.3e-7.

**Storage level.** In `storage.lp` (33 rows), an integer level equals 0.92 times the charge, which is a sum of three integers minus 199.3.
The nearest case misses an integer by 0.004, so the model is infeasible. The search has no result after 905 million nodes, and 6533434 stalls too.
The contradiction depends on the sum, and the search branches on its terms, which is the likely cause. With upper bounds of 300 on the integers, it had no result after 2 s either.

**Tests.** `test_integer_results_of_sos_stall.py`, expected to fail.
