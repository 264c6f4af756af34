# The solve of a Pyomo block does not round the fixed integers of its parent

**Found by** the clients tester.

**How it showed.** A block has the row `trains <= 25 * is_open`, and its parent has `is_open.fix(0.9999999)`, as the master of a decomposition does. The solve of the block is `optimal` at 24 trains, and that of the whole model at 25. 0.3.0 has it too.

**Promise.** P1, and docs/user/advisories.md, which lists `Var.fix` "of an integer at a value such as 0.99999999" as corrected.

**Cause.** `round_fixed_integers` in `pyomo_fixings.py` visits the variables that the solved block declares, and not those that its rows use.

**Fix.** It visits the variables of the active constraints and objectives, so also those of another model. A lock keeps concurrent solves from restoring a shared variable during another's write.

**Cost.** The LP file of 100,000 rows with 8 terms each takes 5.8 s of processor time, of which this walk is 0.9.

**Test.** `test_pyomo_block_keeps_unrounded_fixed_integer`.
