# PuLP and Pyomo lose a finished plan if the disk of `violations` is full (open)

**Found by** the second history tester.

**How it showed.** A local solve with `relax_rows` ended as `optimal`. The plugin then raised "No space left on device" for its `violations` file. The variables had no values, and the temporary directory with
the solution and the search state was gone. `shunter.solve` keeps that directory after the same fault, and names it. The client of 0.3.0 removed it after every error.

**Promise.** clients/python/README.md: if a local solve without `data_dir` fails after its first solution, its temporary directory stays, and the exception names it.

**Cause.** `solve_with_row_names` writes the user's files after `solve` has returned and removed its directory, and before the plugin assigns the values or its `result`.
By its code, `solve` has the same order for the last line of `log_file`, whose error is a plain `OSError`.

**Test.** The test of this name.
