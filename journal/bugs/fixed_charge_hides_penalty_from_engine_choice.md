# A fixed charge hid a penalty from the choice of the engine

**Found by** the developer of the request fixes, with random fixed-charge models. A regression.

**How it showed.** With `--relax-rows`, 6 of 600 small models did not end in 3 s. One of 22 columns, which had needed one node, took over 800,000.

**Cause.** The dense engine has single precision, so a penalty of 1e8 hides flow costs of 1 to 9, and it enumerates the flows. The test for
that compared the penalty only with the largest cost of an integer column, which was a fixed charge of 9e6. The general engine's
attempts cannot end such a job, because its optimality tolerance exceeds a step of the objective.

**Fix.** A problem also goes to the general engine if a column with a range above 1 costs under 1e-5 of the largest cost. All 600 models end.

**Test.** `flows_beside_a_penalty_are_not_enumerated`.
