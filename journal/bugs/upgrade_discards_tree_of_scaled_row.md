# The upgrade discarded the tree of a job with a scaled row

**Found by** the operator tester.

**How it showed.** A job of 6533434 with the integer row `x + 1.000001 y <= 3` lost its tree and its bound when it was resumed.

**Cause.** The normalization multiplies that row by 10, and the side 30 counted as wider than 3.

**Fix.** The sides are compared before the scaling, after the only step that can widen them.

**Test.** `test_upgrade_discards_tree_of_scaled_row`.
