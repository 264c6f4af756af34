# A local Python solve deletes its solution if the first solution file does not fit

**Found by** the clients tester.

**How it showed.** `TMPDIR` had the space for the committed solution, but not for `best.sol`. `shunter.solve` raised "cannot write .../best.sol: No space left on device. To resume, repeat the command
with --data-dir .../data", and removed that directory, with the solution and the search state. With a `data_dir` on the same disk, `recover` lists the optimal objective. The client of 0.3.0 removed the directory after every error.

**Promise.** clients/python/README.md: if a local solve without `data_dir` fails after its first solution, its temporary directory stays, and the exception names it.

**Cause.** `create_solve_directory` in `solver.py` takes the existence of `best.sol` as the evidence of a solution. The solver commits a solution before it writes that file.
An error before the first solution has the same advice to resume from a removed directory.

**Fix.** Without that file, `shunter recover` reads the ledger. The directory stays if that has a solution, or if the command fails for another cause than a missing ledger. An error that names a removed directory says so.

**Test.** `test_python_solve_deletes_first_solution`.
