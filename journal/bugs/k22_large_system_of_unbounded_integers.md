# A large system of unbounded integers need not end

**Found by** earlier tests of unbounded integers.

**How it showed.** 300 linked copies of a small infeasible system were never proven infeasible.

**Cause.** The search without the objective, and the sums to branch on, apply only to connected systems of up to 5,000 nonzeros.

**Fix.** Any subset of rows is a relaxation, so the root searches 8 windows of 200 nonzeros in the larger systems. That missed a contradiction in one of 300 copies.
Now sweeps of overlapping windows cover all rows while the job has no solution, and each sweep doubles their size and limits. The root of a small problem runs the first sweep, and a heuristic the rest.

| Copies, of which one is infeasible; one thread | Proof after |
|---|---|
| 300, at four positions | 0.6 to 1.2 s |
| 500, at two | 1.0 and 5.8 s |
| 1,500, at two | 1.6 and 9.7 s |
| 5,000 | None in 60 s |

**Wrong guess.** The test's model has under 5,000 nonzeros after presolve, so it had no windows at all: the one search of the whole system reached its limit.

**What failed.** One window for each attempt of the heuristic needed 7 to over 30 s for 300 copies. The tree of such a model counts little of its work, so it earns few attempts.

**Second fix.** With 5,000 copies, a sweep has about 1,000 windows of 13 ms each. But the root LP satisfies every window without a fractional column.
So a second sweep, with half of the work, takes its seeds from the fractional columns. Its windows do not grow through integer columns with an integral value. That proves 5,000 copies in 0.5 s.

**What failed there.** Moving those rows to the start of the one sweep, and a second sweep with ordinary windows. Neither gave a proof in 10 s:
those windows also hold about ten feasible copies, whose integers add branches, and a larger window adds more.

**Still open.** If a further row makes the LP fractional in every copy, it locates nothing, and 5,000 copies have no proof after 120 s. Branching on a reduced lattice basis of the whole system was not tried.

**Cost.** Without a solution, a model with unbounded integers has one more heuristic, whose attempts take up to 0.3 s of counted work in the first sweep.
The sweep over all rows gets only half of that once the root LP is solved.

**Tests.** `test_large_connected_system_of_unbounded_integers_never_ends` and `test_contradiction_is_found_anywhere_in_large_system`; for the second fix, `test_windows_of_very_large_system_take_minutes` and
`test_contradiction_is_found_anywhere_in_very_large_system`. `test_very_large_system_with_fractional_lp_takes_minutes` is expected to fail.
