# An `and` constraint hid that SCIP had omitted a constraint from an MPS file

**Found by** the tester of the clients, in 3 of 300 random models that PySCIPOpt wrote.

**How it showed.** A model of five binary variables has one `and` and one `xor` constraint. Its MPS file is `optimal` at -10 without a warning, with a plan that violates the `xor`. The optimum is -5.
A cardinality constraint or a disjunction gives the same. Without the `and`, the file is refused, and so is the LP file. Version 0.3.0 has the bug too.

**Promise.** P1, and docs/user/formats.md: a file is refused if SCIP has omitted a constraint.

**Cause.** SCIP counts an `and` constraint once in its header, and writes it as the two rows `NAME_op` and `NAME`. `check_stated_constraint_count` (crates/shared/model/src/read/mps/mod.rs) refuses only a
file with fewer rows than the header states, so each `and` hides one [omitted constraint](scip_omits_constraints_silently.md).
An `or` constraint of a presolved problem, which SCIP has turned into an `and`, has the same effect.

**Fix.** The rows of an `and` constraint count once (`stated_constraints.rs`), also in SCIP's form with one row for each operand. They are recognized by their names, order and types,
and by having the same binary columns with the same signs. The names alone would refuse linear rows such as `load_0`, `load_1` and `load`.

**Cost.** Linear rows that copy SCIP's form, names included, are refused until the header line is removed. The two files are equal.

**Tests.** `test_scip_and_constraint_hides_omitted_constraint`, `test_and_constraint_is_counted_once` and `test_linear_rows_with_names_of_and_constraint_are_read`.
