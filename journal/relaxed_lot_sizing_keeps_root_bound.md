# A feasible model with all rows relaxed keeps its root bound (open)

**Found by** the core tester.

**How it shows.** pp08a with `--relax-rows '*'` on one thread has the optimal solution, but still a gap of 2.2%, after 150 s and 4.1 million nodes.
6533434 proves it in 0.6 s. Five of five random lot-sizing models of that size are unsolved after 4 s, also in fb3ac4f, where 6533434 needs at most 321 nodes.
At a penalty of 1e5, pp08a takes 1,253 nodes. At 5e5, 1e6 and 1e8 it is unsolved after 8 s.

**Cause.** Not traced. No fix was tried.

**Test.** `test_relaxed_lot_sizing_keeps_root_bound`, expected to fail.
