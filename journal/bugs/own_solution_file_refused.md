# Shunter refused its own solution file

Covers `own_solution_file_refused`, found by the files tester, and `own_solution_with_quote_in_name_is_unreadable`, found by the clients tester.

**Symptom.** With a name such as `duty_("L'Aquila",_1)`, `check`, `--start`, `--fix` and `warmStart` failed with "is not a number".

**Cause.** A quote and a comma in one name made the whole file a CSV file, even after `=obj=`. Names with `#`, `//` or `(obj:` were cut in the same way.

**Fix.** `=obj=` decides the format. If all text before the last word of a line is a column of the model, that reading holds before any comment, header or delimiter.
The same rule reads the lines that the Python client writes without a header.

**Rejected.** Quoting names in the written file would leave the files of earlier versions, Gurobi and SCIP unreadable, and is not the MIPLIB format.

**Tests.** `own_solution_reads_back_for_any_names` and `pairs_without_a_header_read_back_for_any_names` in `crates/shared/model/tests/solution_files.rs`, and the regression tests of both names.
