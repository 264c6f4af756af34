# A heuristic's proof omitted the margin above a cutoff

**Found by** a developer's random models with over 5,000 nonzeros, which have no [widened search](../decisions/own-solution-round-trip.md).

**How it showed.** Three of 1,200 ended as `cutoff` with their reported objective as `--cutoff`.

**Cause.** A solution that needs the tolerance can lie below the bound of its leaf, so the tree searches a margin above the cutoff. A heuristic pruned at the cutoff itself.
But two heuristics can close the root: the general engine's attempts beside the dense engine, and the conflict search. The debug mode (`Settings::witness`) named the first in all three models.

**Fix.** The threshold of a heuristic is never below that of the tree.

**Cost.** Until a job with a cutoff has a solution, its heuristics also search that margin.

**Test.** `test_heuristic_proof_covers_margin_above_cutoff`.
