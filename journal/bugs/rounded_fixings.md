# Rounded fixings made a job `infeasible` or `failed`

**Found by** the core tester, as regressions since 6533434. The first periods of a model were fixed at an optimal plan that was rounded to 6 to 9 decimal places.

| Test | Cause | Fix |
|---|---|---|
| `test_rounded_fixings_give_false_infeasible.py` | One in ten values with 6 places ends in 0, so a strict rule took it as exact. One model had that rule because a side of 25.640999 looks like a margin | If one fixed value is long, all with over 3 places are, margins included. Rays and rational nodes cover them |
| `test_rounded_fixings_fail_job.py` | The leaf had no exactly feasible point, and the rational solve for its least violation reached its work limit | Above 100 continuous columns, a certified ray excludes the exact points, and floating point completes the leaf. Each arithmetic is the fallback of the other |

Of 796 random jobs with such fixings, 16 were `infeasible` and 21 did not end in 4 s. Of those 37, 35 are now `optimal` in 4 s, one takes 13 s, and one is `infeasible`. The other 759 kept their optimum.

**Wrong guess.** The classification alone made one test pass, but only because a heuristic found the solution. The ray had its own test for short bounds, and still closed the root.

**Still open** (`test_fixing_rounded_to_short_value_is_infeasible`). That last job has 0.03800036 rounded to 0.038. A fixed value with up to 3 places stays exact, so that a share fixed at 0.15 does not meet `>= 0.150001`, and a closed depot ships nothing.

**Undone attempt.** Every fixed fraction counted as long if rows connected it to a long fixed value and to no margin. That made 5 of 1,200 random power flow jobs `optimal`.
But it [gave a wrong optimum](short_fixing_is_amplified.md), which is worse than `infeasible`.
