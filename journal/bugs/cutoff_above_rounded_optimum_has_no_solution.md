# A cutoff excluded an optimum that needs the tolerance

**Found by** the exact tester.

**How it showed.** With batches of 33.333333, `--cutoff` at the reported optimum ended as `cutoff`, in 11 of 400 random lot-sizing models. A blending
model with the optimum 1052.26 did so at 1053. In the models that were examined, that optimum needs the tolerance.

**Cause.** Pruning omits what a solution gains from the tolerance. Such integer values also have many completions, and the first one that the
search found could be above the cutoff.

**Fix.** With rounded numbers, the [margin above the limit](cutoff_at_reported_optimum_has_no_solution.md) is 1e-5 of it. A solution in the margin of a
small model gets its best completion with the least violation. The margin alone fixed only 2 of the 11; with both, 1 remains.

**Test.** `test_cutoff_at_optimum_that_needs_the_tolerance`.

The blending model would need a margin above 1e-3 of its cutoff. That would make a cutoff just below the optimum of a hard model as slow as no
cutoff. A [search of the widened problem](../decisions/own-solution-round-trip.md) finds such solutions instead.
