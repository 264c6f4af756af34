# Unrelated rows delay the status `infeasible` by 10 s

**Found by** the differential test, with the seeds 6820 and 14351: a system of 3 to 6 rows beside 50,000 nonzeros that a point of ones satisfies.

**Cause.** Presolve removed the large part, and the root LP was infeasible at once. The job then looked for conflicting rows in the original
problem. Above 20,000 nonzeros that search uses the first-order method, which neither converges nor diverges on sides of 1e11 or on nearly parallel rows,
so it ran until its deadline. The first guess, that the tree branches in the wrong component, was wrong.

**Fix.** The search drops the rows that columns without a lock satisfy, and gives the small connected components to the simplex method first.
A badly scaled conflict inside one large component can still take until the deadline.

**Test.** `test_unrelated_rows_delay_infeasible_status`.
