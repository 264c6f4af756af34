# A cutoff at the optimum stalled a model with long costs and wide ties

**Found by** the tester of the solver fixes as a lead, and reproduced by its fixer.

**How it showed.** Of 1,073 random timetables that were solved in 2 s, 11 were not with their own objective as `--cutoff`. Ten of them have integers from 0 to 1e8. Of five that got 9 s, three ended, and version 0.3.0 needs as many nodes
for those. It does not end the fourth either. The fifth, which is the test, has no solution after 147,000 nodes, and 0.3.0 ends it in 110,000. That version often ends such jobs as `cutoff` instead: 56 of 371.

**Cause.** Every shift of the optimal plan ties but for the rounding of the costs, which is up to 1e-7 over the range. A cutoff has no tolerance for integer terms, so only the shifts at one end are solutions.
The simplex method cannot see a slope of 1e-16, and the tree moves along it by single units.

**Failed attempt.** [Pruning by intervals](dropped_lattice_stalls_wide_integers.md) changed 12 such stalls to 11. It cannot exclude the interval that holds the cutoff.

**Fix.** The first point that only the cutoff refuses starts a heuristic (`heuristics/rounding_ties.rs`). Its sub-MIP has the point's multiple of the step as an equation, and the magnified deviations as costs.
It only submits solutions, so no bound depends on it. With the ordinary share of a heuristic the test's model took 3 s, and with half of the tree's work 0.15 s.

**Measured.** Of 345 random timetables, half of them variants of the test's model, 35 had no result in 1.5 s with their optimum as the cutoff, and now 9. Seven of those were examined: four end within 11 s.
The other three are slow without any refused point, since their bound is steps short of the optimum, and version 0.3.0 did not end them in 2 s either.

**Test.** `test_cutoff_at_tied_optimum_stalls`.
