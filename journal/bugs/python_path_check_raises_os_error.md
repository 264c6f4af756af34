# The check of an output path raises a plain `OSError`

**Found by** the clients tester.

**How it showed.** `shunter.solve` raised `PermissionError` for a `log_file` in a directory without the search permission, and `OSError` for a file name of 300 bytes. The client of 0.3.0 has the same code.

**Promise.** clients/python/README.md: apart from wrong argument names and types, all errors are `ShunterError`s.

**Cause.** `check_output_paths` in `output_files.py` calls `Path.is_dir`, which in Python 3.11 passes on these errors. `open_solve` calls it outside `convert_os_errors`.

**Fix.** `check_output_paths` converts them, also for the plugins.

**Test.** `test_python_path_check_raises_os_error`.
