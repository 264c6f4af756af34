# Solution files of CBC and Xpress were misread

Covers `cbc_solution_with_rows_reported_infeasible` and `xpress_solution_with_escaped_names_refused`. The files tester found both.

**Symptom.** `check` called a feasible CBC solution infeasible, because its rows were unknown columns. An `.slx` file with `@_1A23` was refused at its first line.

**Cause.** CBC lists the rows first under `printingOptions all`, and restarts the index at the columns. Xpress puts a comment above `NAME` when it escapes a name, and only the LP reader decoded
escapes, without the prefix `@_`.

**Fix.** The entries before the restart are rows, unless one of them is a column and not a row: a line that someone appended with a low index must not discard the others.
One function decodes the escapes of LP, MPS and `.slx` files. Lines that are appended to an `.slx` or HiGHS file were skipped, and are now refused.

**Tests.** `rows_of_a_cbc_solution_are_not_columns` and `escapes_of_xpress_are_decoded` in `crates/shared/model/tests/solution_files.rs`, and the regression tests of both names.
