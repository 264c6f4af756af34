# Without its objective lattice, a model of five wide integers never ended

**Found by** the tester of the solver fixes, as a variant of [the stall of epoch times](dropped_lattice_stalls_epoch_times.md), and reduced by its fixer.

**How it showed.** With bounds from 0 to 1e8 and costs in thirds, sevenths or sixtieths, 3 of 35 random timetables that version 0.3.0 solves were unfinished after 2 s. The corrected offset leaves 1 of 54.

**Cause.** Within such bounds, the deviation of the costs from multiples of the step varies by more than the slack of the lattice. No offset makes it valid, so it is
[dropped](long_costs_miss_objective_lattice.md). So is the lattice of such a model if an equation moves a continuous cost to the integers.

**Fix.** The ledger keeps its rule, and the search lowers its own threshold. If only integer columns of the original model have a cost, every objective lies in an interval above a multiple of the step, whose
width is the range of the deviations (`ObjectiveIntervals`). No point lies between the cutoff and the end of the last interval below it, so a bound above that end prunes. This is valid for any width, and gains
a whole step if the incumbent is within the optimality tolerance of the start of its interval. The deviations refer to the exact fraction, since the rounding of 1/3 itself more than doubled their range.

| Option | Why not |
|---|---|
| A slack that the lattice states | A new stored field, which changes the ledger's rounding and the audit format |
| A large offset, with which the present slack grows | The audit checker rightly refuses that |
| The exact fraction alone | It only moves the limit, by that factor |

**Measured.** Of 1,096 random timetables with 3 to 6 times, costs in thirds to 3,600ths and ranges of up to 1e9, 44 were unfinished after 2 s on one thread before, and 23 after. Of the first 371, version 0.3.0
left 18 unfinished, and had a false bound for 96. Most of the rest are in epoch milliseconds, and their bound is several steps short, so no lattice would help.

[A cutoff at the optimum](cutoff_at_tied_optimum_stalls.md) of such a model needed a further fix.

**Tests.** `test_dropped_lattice_stalls_wide_integers` and `lowered_threshold_prunes_no_objective_below_the_cutoff`.
