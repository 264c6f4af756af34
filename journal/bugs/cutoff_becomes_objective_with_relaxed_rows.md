# An unattainable cutoff became the objective

**Found by** the core tester. It is a regression: 6533434 ends with the status `cutoff`.

**Symptom.** A sourcing model has the optimum 29845.33 under `--relax-rows`. With a penalty of 1e9 and `--cutoff 29000`, the job ended
`optimal` at 29000, although its plan cost 29844.83. Penalty variables that the model itself declares had the same effect.

**Cause.** `complete_at_limit` solves for a point whose objective equals the cutoff, and granted the tolerance to every bound of an inexact
component. A slack column of -8.4e-7 earned the missing 845.

**Fix.** That completion does not lower a penalty column below 0, or below its given value if that is negative. The search and a start share it.
The columns of `--change-penalty` and of logical constraints are integer, so their bounds have no tolerance.

400 variants of the model had other capacities, relaxed rows and penalties. These are the 342 that ended `optimal` within 1 s without a cutoff:

| Objective differs from the cost plus the listed penalties | Before | After |
|---|---|---|
| Cutoff 500 below the optimum | 84 | 0 |
| The same, with the optimum as the start | 84 | 0 |
| Cutoff at the optimum | 35 | 0 |

No cutoff at the optimum ended with the status `cutoff`.

That fix was incomplete: `--cutoff 29845` still ended `optimal` at 29845, with an SOS member of 9.9e-7 that gains one unit of an integer quantity.
The point had [skipped the strict rule](cutoff_becomes_objective_with_capped_penalties.md).

**Tests.** `test_cutoff_becomes_objective_with_relaxed_rows.py`.
