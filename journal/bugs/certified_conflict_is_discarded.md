# Shortages whose conflict had all rows

All were found by the promises tester, in generated rail models with smaller fleets. Each has a test of its name.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| `certified_conflict_is_discarded` | At 400,000 variables, `infeasible` came after 78 s without a named row. 6533434 named the fleets | The first pass of the conflict search had a certified ray, and the second had none. Only the second counted | The search keeps its latest certified ray |
| `presolve_conflict_lists_all_rows` | `detail` named the first 20 rows of the file, and the conflict had all 10,911, without a warning | Presolve could remove no row within its work limit, and that set counted as reduced | Above 1,000 rows, the conflict search of the relaxation then runs. If it finds nothing, no rows are named, and `--conflict` warns |
| `second_thread_loses_conflict_rows` | On two or more threads, a small shortage named no rows | The conflict-driven search closed the root before its LP was solved | It looks for the rows first. Of 54 solves on 4 threads, 33 named no rows before, and none after |

The weekly tester found that the second fix missed sets of thousands of rows that presolve had partly reduced (`partial_presolve_conflict_names_no_limit`).
The search now runs for those too, and their rows stay if it finds nothing.

The first test fails on 6810fdc. It passed in one run on a later commit without the fix, so it does not detect every return of the bug.

**Cost.** In the last two cases, `infeasible` can come up to 10 s later, plus 10 s per million nonzeros, and in the last one more on under 8 threads.
