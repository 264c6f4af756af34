# The plugins passed on estimates as duals

**Found by** the review of the known issues (K12).

**How it showed.** At the time limit of `duals`, PuLP's `pi` and `dj` and Pyomo's suffixes held values that can be far off, with only a warning. A linear program with a stated penalty got no duals in PuLP at all.

**Cause.** Both plugins ignored `is_optimal`. PuLP's plugin took every `relax_rows` for objective levels.

**Fix.** Estimates leave `pi` and `dj` at `None` and the suffixes empty, and stay in `solver.result.duals`. PuLP requests duals unless a relaxed row lacks a penalty.

**Cost.** A program that used the estimates must read them from `solver.result.duals`.

**Test.** `test_plugins_pass_on_estimated_duals.py`.
