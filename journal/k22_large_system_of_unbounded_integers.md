# A large system of unbounded integers need not end

**Found by** earlier tests of unbounded integers.

**How it showed.** 300 linked copies of a small infeasible system were never proven infeasible.

**Cause.** The search without the objective, and the sums to branch on, apply only to connected systems of up to 5,000 nonzeros.

**Fix.** Partial. Any subset of rows is a relaxation, so the root searches 8 windows of 200 nonzeros in the larger systems. That proves the known case
in 0.2 s.

**Still open.** A contradiction outside those windows, or wider than one, is not found. More windows would delay the root of every large model with
unbounded stocks, most of which are feasible. A full fix needs a bound on the size of a solution, or branching on a reduced lattice basis of the whole
system; neither was tried.

**Cost.** Up to 8 small searches before the root of a large model with unbounded integers and no start, within the existing limit of 0.3 s of counted
work.

**Tests.** `test_contradictions_throughout_large_system_never_end` passes. `test_large_connected_system_of_unbounded_integers_never_ends` is expected to
fail.
