# A full disk of `log_file` ends a Python solve with a plain `OSError`

**Found by** the second history tester.

**How it showed.** `shunter.solve` raised `OSError: [Errno 28]` at the first line that did not fit. That stops a local solve. On a cluster the job goes on, and the exception names neither it nor the file.
The command line ignores such an error on stderr. The client of 0.3.0 has the same code.

**Promise.** clients/python/README.md, Client: apart from wrong argument names and types, all errors are `ShunterError`s.

**Cause.** `SolverLog.write_line` does not handle an error of `print`, and `open_log` none of `close`. The PuLP plugin converts only a `ShunterError`.

**Fix.** A failed write ends the log on that stream with one warning, and the solve continues, as on the command line. `convert_os_errors` turns the other errors of system calls into `ShunterError`s:
the temporary directory, the model files of `milp` and the plugins, a start that is a mapping, and the start of the binary.

**Test.** The tests of this name.
