# Without its objective lattice, a model of five wide integers never ends (open)

**Found by** the tester of the solver fixes, as a variant of [the stall of epoch times](dropped_lattice_stalls_epoch_times.md), and reduced by its fixer.

**How it showed.** With bounds from 0 to 1e8 and costs in thirds, sevenths or sixtieths, 3 of 35 random timetables that version 0.3.0 solves were unfinished after 2 s. The corrected offset leaves 1 of 54.

**Cause.** Within such bounds, the deviation of the costs from multiples of the step varies by more than the slack of the lattice. No offset makes it valid, so it is
[dropped](long_costs_miss_objective_lattice.md). So is the lattice of such a model if an equation moves a continuous cost to the integers.

**Next attempt.** A slack that the lattice states. That is a new stored field, and changes the ledger's rounding and the audit format. Keeping the lattice with the present slack
could round a bound up by a whole step, which is worse than this stall.

**Test.** `test_dropped_lattice_stalls_wide_integers`, which is expected to fail.
