# Pyomo's `timelimit` lost to the solver's options

**Found by** a tester, as a lead.

**How it showed.** With `solver.options["time_limit"] = 900`, `solver.solve(model, timelimit=600)` had a limit of 900 s. `logfile` and `tee` lost in the same way.

**Cause.** The solver's options were merged over the arguments of the call.

**Fix.** An argument that is given overrides the solver's option, for that call. The call's own `options` still override both.

**Test.** `test_pyomo_timelimit_loses_to_solver_options.py`.
