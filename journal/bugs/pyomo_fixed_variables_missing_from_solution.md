# Variables that Pyomo's writer omits, and values that the plugins replaced

All were found by the clients tester.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| `pyomo_fixed_variables_missing_from_solution` | After `unfix()`, replanning with `start_job` and `change_penalty` dropped the published duty | The writer substitutes fixed variables, so the solution omits them, which means 0 | Each fixed variable is also a column with equal bounds |
| `pyomo_sos_with_fixed_member_fails` | `bad_file` | The writer lists set members that it has not declared | The same; a member in no row gets its own bounds |
| Warm start of both plugins | It replaced an explicit `start` without a message | The plugin overwrote the option | The explicit option wins |
| PuLP's retry after `infeasible` | `change_penalty` had no start | The solve cleared the variables | With `warmStart`, they keep their values |

Unfixing the variables for the writer would be simpler, but makes the product of a fixed and a free variable quadratic.

**Tests.** The two of `tests/regressions` with these names; `test_fixed_variables_are_columns`, `test_explicit_start_overrides_the_warm_start`
and `test_infeasible_solve_keeps_the_warm_start_for_a_retry`.

**Cost.** A start that the earlier plugin wrote has 0 for the fixed variables. It needs a repair, and they count as changed once,
which adds a constant to the objective. Such a 0 cannot be told from a real one. Writing a model of 200,000 variables took 5.8 s
instead of 3.7 s, in one run each, and gave the same file apart from the header.
