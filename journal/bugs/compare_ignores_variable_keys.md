# `compare` matched the variables of Pyomo jobs by label

**Found by** the leads tester.

**How it showed.** `duties[ICE 1] = 3` and `duties[ICE-1] = 3` had no change, and two equal plans had two.

**Cause.** Only `start_job` used the variable keys that both jobs store.

**Fix.** The comparison renames the variables of the base with the same function.

**Cost.** A copy of the base's names for each compared job.

**Test.** `test_compare_ignores_variable_keys.py`.
