# Pyomo constraints with equal names were refused

**Found by** a tester, as a lead.

**How it showed.** Constraints that are indexed by objects with equal `str`, such as three trains named `ICE`, gave `bad_input`.

**Cause.** A label followed from the name alone, so the plugin refused equal names of any type.

**Fix.** Each further constraint of a name gets a hash of its ordinal. `relax_rows` applies to all constraints of that name. Variables with equal
names are still refused, since a start could not tell them apart.

**Test.** `test_constraints_with_equal_names_are_solved_and_relaxed` in `clients/python/tests`.
