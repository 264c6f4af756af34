# A repeated Python solve with a smaller gap was reported as optimal, without a warning

**Found by** the clients tester.

**How it showed.** A Pyomo solve with a fixed `request_id` was repeated with `gap=0` after `gap=0.5`. It returned `optimal` 6% below the optimum, and printed nothing.

**Cause.** `solve` kept only the job id of the submit's reply, which alone has the warnings of a repeated submit. The plugins mapped `gap_limit` to optimal without looking at whose gap it was.

**Fix.** `solve` prints those warnings and adds them to its result, as `solve --cluster --json` now does. The one function that gives the plugins their stop reason compares the job's gap with that of the call,
and has a reason of its own for a larger one: `feasible` in Pyomo, not solved in PuLP, status 1 in `milp`. A cluster solve also warns of a conflict file that lists all rows.

**Test.** `test_python_solve_drops_submit_warnings.py`.

**Cost.** None.
