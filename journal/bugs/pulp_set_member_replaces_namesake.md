# In PuLP 3, a member of an SOS replaced another variable with its name

**Found by** the tester of the clients, by reading the plugin.

**How it showed.** PuLP names both `ICE-1` and `ICE 1` as `ICE_1`. The first has the upper bound 1 and a cost. The second has the bound 5, and is only in an SOS1.
The problem is optimal at 5 instead of 2, without a warning, and the first variable has no value. PuLP 2.8, 3.0 and 3.3 show it, and PuLP 4 does not. The plugin of 0.3.0 has the same code.

**Promise.** P1 and Y7. Two variables with one name are otherwise refused.

**Cause.** `checkDuplicateVars` does not see the sets. `write_model` (clients/python/src/shunter/pulp_model.py) then merges their members by name, and the last one wins with its bounds and category.

**Fix.** `write_model` raises PuLP's error for two variables with one name, as PuLP does outside sets.

**Test.** `test_pulp_set_member_replaces_namesake`.
