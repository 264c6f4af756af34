# Pyomo refused `fix` after `Var.fix` changed a value

**Found by** the clients tester. A regression.

**How it showed.** `fix=result.values` raised an error once a fixed `Var` that holds the demand had another value.

**Cause.** Fixed variables became part of the solution, so their old values were passed as fixings.

**Fix.** `Var.fix` overrides `result.values`, with a warning. Another mapping or a file with such a value is still refused by name.

**Test.** `test_pyomo_refixed_variable_refuses_fix.py`.
