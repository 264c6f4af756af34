# Three open regressions of the numerical fixes

**Found by** the tester of the last fixes. The causes come from reading the code, and no fix has been tried. Each has a test of its name, marked as expected to fail.
The fixes that caused them stay, since the bugs that those removed gave wrong answers or hangs on more common input.

| Name | How it shows | Cause |
|---|---|---|
| `cutoff_at_reported_optimum_has_no_solution` | `--cutoff` at the optimum that `solve` has just reported ends as `cutoff`: 14 of about 1,200 random models, all with objectives above 1e7 | A solution may be below the exact optimum by a tenth of the optimality tolerance, and `CutoffRule::get_cutoff` prunes closer than that above the limit |
| `default_penalty_stalls_feasible_model` | The bound of a feasible model stays at the root's: 3 of about 700 random models are at least 50 times slower | `raise_default_penalty` reaches 1e14 or more. Every stated penalty from 1e5 to 1e13 solves it |
