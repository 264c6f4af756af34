# An `and` constraint hides that SCIP has omitted a constraint from an MPS file (open)

**Found by** the tester of the clients, in 3 of 300 random models that PySCIPOpt wrote.

**How it showed.** A model of five binary variables has one `and` and one `xor` constraint. Its MPS file is `optimal` at -10 without a warning, with a plan that violates the `xor`. The optimum is -5.
A cardinality constraint or a disjunction gives the same. Without the `and`, the file is refused, and so is the LP file. Version 0.3.0 has the bug too.

**Promise.** P1, and docs/formats.md: a file is refused if SCIP has omitted a constraint.

**Cause.** SCIP counts an `and` constraint once in its header, and writes it as the two rows `NAME_op` and `NAME`. `check_stated_constraint_count` (crates/model/src/read/mps/mod.rs) refuses only a
file with fewer rows than the header states, so each `and` hides one [omitted constraint](scip_omits_constraints_silently.md). Such a pair of rows can be recognized, and counted once.
An `or` constraint of a presolved problem, which SCIP has turned into an `and`, has the same effect.

**Test.** `test_scip_and_constraint_hides_omitted_constraint`, which is expected to fail.
