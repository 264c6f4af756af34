# The Pyomo plugin computes a side from a fixed integer's unrounded value

**Found by** the clients tester.

**How it showed.** With `is_open.fix(0.9999999)`, a value that other solvers return, `20/60 * trains <= 500/60 * is_open` is `optimal` at 24 trains, in a result that has `is_open` at 1. The optimum is 25.
With `is_open.fix(1e-6)`, `flow <= 1/3 + 5000 * is_open` returns the flow 0.3383 beside a closed depot. A row whose side has up to three decimal places is solved correctly. 0.3.0 has it too.

**Promise.** P1, and docs/user/advisories.md, which lists `Var.fix` "of an integer at a value such as 0.99999999" as corrected.

**Cause.** `ModelFile.__init__` in `pyomo_model.py` rounds fixed integers only while Pyomo's writer runs. `correct_side` evaluates the row afterwards, with the restored values.
`select_side` then takes any difference below 0.01 for a rounding error of the writer, and replaces the right side.

**Fix.** The sides are corrected while the values are rounded.

**Tests.** The two in the file of this name.
