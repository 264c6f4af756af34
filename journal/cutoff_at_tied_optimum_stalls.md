# A cutoff at the optimum stalls a model with long costs and wide ties (open)

**Found by** the tester of the solver fixes as a lead, and reproduced by its fixer.

**How it showed.** Of 1,073 random timetables that were solved in 2 s, 11 were not with their own objective as `--cutoff`. Ten of them have integers from 0 to 1e8. Of five that got 9 s, three ended, and version 0.3.0 needs as many nodes
for those. It does not end the fourth either. The fifth, which is the test, has no solution after 147,000 nodes, and 0.3.0 ends it in 110,000. That version often ends such jobs as `cutoff` instead: 56 of 371.

**Cause** (inferred from the numbers, not traced). Every shift of the optimal plan ties but for the rounding of the costs, which is up to 1e-7 over the range. A cutoff has no tolerance for integer terms, so only the shifts at one end are solutions.
The simplex method cannot see a slope of 1e-16, and the tree moves along it by single units.

**Attempt.** [Pruning by intervals](dropped_lattice_stalls_wide_integers.md) changed 12 such stalls to 11. It cannot exclude the interval that holds the cutoff.

**Next attempt.** Solve a refused candidate's node again, with its multiple of the step as an equation and the scaled deviations as costs.

**Test.** `test_cutoff_at_tied_optimum_stalls`, which is expected to fail.
