# A relaxed plan is ignored as a start at its own objective

**Found by** the clients tester.

**How it shows.** With `--relax-rows`, `--start` with the job's solution and `--cutoff` at its objective gives `ignored`, in 1 of
311 random models. The search then finds the same objective.

**Cause.** A solution file has no slack columns, so `extend_values` computes them again. The search had a slack of 0.4838839356089719, and
the row's side minus its activity is 0.4838839356089757: one ulp of the activity more. The penalty of 1e10 turns that into 3.7e-5, which is beyond
what `--cutoff` allows. `remove_excess_charges` only lowers a slack, so the job reports the lower objective. 6533434 has such a difference too
(5e-5), but its cutoff admits the start.

**Still open.** No fix has been tried. Each of these changes more than this case:

| Option | Risk |
|---|---|
| Lower a start's slacks by their rounding error | Every relaxed start gains from that error, and can undercut a proven bound |
| Raise the slacks of the search's solutions to the computed ones | The objective can rise out of the optimality tolerance of its own node |
| Add the penalty times the row's rounding error to the cutoff's tolerance | The ledger replays that rule for stored jobs |

**Test.** `test_own_relaxed_solution_ignored_at_cutoff.py`.
