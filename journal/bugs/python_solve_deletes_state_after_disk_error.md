# A local Python solve deleted its solution after an error

**Found by** the history tester.

**How it showed.** When `TMPDIR` filled, the error had no cause, and the directory that the log named for a resume was gone.

**Cause.** Every exception removed the temporary directory, and the solver's JSON error went to a file on the same disk.

**Fix.** After any exception the directory stays if it has the only copy of a solution, and the exception names it. The output comes through a pipe.

**Test.** `test_python_solve_deletes_state_after_disk_error.py`.

**Cost.** The user has to remove that directory.
