# A feasible model with all rows relaxed kept its root bound

**Found by** the core tester.

**How it showed.** pp08a with `--relax-rows '*'` on one thread had the optimal solution, but still a gap of 2.2%, after 150 s and 4.1 million nodes.
6533434 proves it in 0.6 s. Five of five random lot-sizing models of that size were unsolved after 4 s. A penalty of 1e5 avoided it.

**Cause.** The root keeps its cuts only if they close enough of the gap to the incumbent. On a lot-sizing model they raised the bound from
2,000 to 10,029, with an optimum of 10,200. But the incumbent paid penalties of 8e7, so the gain looked negligible, and the tree ran without
the cuts. ab15947 happened to have a good solution by then.

**Fix.** An incumbent whose gap exceeds ten times the magnitude of the bound is ignored in that decision. pp08a then takes 1,092 nodes.
The decision remains an estimate: an incumbent that is poor, but within that factor, still counts.

**Test.** `test_relaxed_lot_sizing_keeps_root_bound`.

**Cost.** Other models with such a gap can keep cuts that they dropped before. Their speed was not measured.
