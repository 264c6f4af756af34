# PuLP and Pyomo lose a finished plan if the disk of `violations` is full

**Found by** the second history tester.

**How it showed.** A local solve with `relax_rows` ended as `optimal`. The plugin then raised "No space left on device" for its `violations` file. The variables had no values, and the temporary directory with
the solution and the search state was gone. `shunter.solve` keeps that directory after the same fault, and names it. The client of 0.3.0 removed it after every error.

**Promise.** clients/python/README.md: if a local solve without `data_dir` fails after its first solution, its temporary directory stays, and the exception names it.

**Cause.** `solve_with_row_names` writes the user's files after `solve` has returned and removed its directory, and before the plugin assigns the values or its `result`.
By its code, `solve` has the same order for the last line of `log_file`, whose error is a plain `OSError`.

**Fix.** `open_solve` yields the result while the directory still exists, and the plugins write their files inside it. An error there keeps the directory and names it, or on a cluster names the job.
An outer directory of the plugins was rejected: the inner solve would then remove its solution file after its own errors.

**Test.** The test of this name.
