# PuLP got no duals for a linear program with a stated penalty

**Found by** the history tester.

**How it showed.** With `relax_rows="cover=100"`, `pi` was `None`.

**Cause.** The plugin took every `relax_rows` for objective levels, which have no duals.

**Fix.** It requests them unless a pattern lacks a penalty.

**Cost.** None.

**Test.** `test_plugins_pass_on_estimated_duals.py`.
