# After Ctrl-C, each further Pyomo solve raises `AssertionError`

**Found by** the tester of the service and client fixes.

**How it showed.** SIGINT reached a solve of 20,000 rows after 0.15 s. Each later solve in that process, also of another model, raised an `AssertionError` without a message. A notebook needs a new kernel.
Before commit c00670a2, and so in 0.3.0, only the correction of a side with over three decimal places made that call.

**Promise.** clients/python/README.md: apart from wrong argument names and types, all errors are `ShunterError`s.

**Cause.** `iterate_used_variables` in `pyomo_fixings.py` calls `identify_variables` for each row. In Pyomo 6.11, that function has one global visitor, whose stack stays filled after an exception.

**Fix.** The plugin has its own `iterate_variables`, without global state, also for the sides.

**Test.** `test_pyomo_interrupt_breaks_later_solves`.
