# `--relax-rows '*'` ended a feasible network as `failed`

**Found by** the core tester. Power flow models with about 390 columns ended as `failed` under the default penalty of 1e10, with a plan that was up to 0.1% too costly.

**Cause.** The simplex method scales the costs by their lower quartile. With every row relaxed, over three quarters of the costs are penalties. The dual tolerance was
then about 0.1, beside true costs from 10 on. The completion of an optimal point returned a worse one, or the bound of a leaf stayed short of its optimum.

**Fix.** If that quartile exceeds 1e6, the costs that are 10,000 times smaller set the scale. Other models keep theirs.

**First version.** With the scale alone, 1 of 300 random relaxed models stalled in its root LP. It needs a violation, so its reduced costs have the rounding error of
the penalty. The tolerance of such a model now follows its largest basic cost.

Of 1,200 random relaxed models with penalties up to 1e12, 34 reached a time limit of 4 s before, and none does now. Their total time fell from 291 s to 125 s.

**Test.** The test of this name. **Cost.** None measured.
