# The Pyomo plugin raises an exception for a row without an `expr`

**Found by** the tester of the service and client fixes.

**How it showed.** A `pyomo.kernel` constraint without sides, as after `constraint.ub = None`, raises `TypeError`. The rows of `compile_block_linear_constraints` raise `AttributeError`.
Both are new with commit c00670a2, so 0.3.0 solves these models.

**Promise.** Y10: the plugin supports `pyomo.kernel`.

**Cause.** `iterate_used_variables` in `pyomo_fixings.py` reads `expr` of each constraint. Pyomo's writer reads `to_bounded_expression`, which these rows have.

**Fix.** It reads `lower`, `body` and `upper`, which every kind of row has in each supported version.

**Tests.** The two in the file of this name.
