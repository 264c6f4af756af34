# A standard stream as an output replaced the log file

**Found by** the clients tester.

**How it showed.** With `conflict="/dev/stderr"` and a redirected stream, the log file lost its earlier and later lines.

**Cause.** `write_file` resolved the path to the log file, and renamed a new file over it.

**Fix.** It appends to such paths, as the command line does.

**Test.** `test_python_stdout_output_replaces_log_file.py`.
