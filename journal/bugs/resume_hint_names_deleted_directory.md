# The log of a Python solve named a removed directory

**How it showed.** After a time limit, the log of `shunter.solve` without `data_dir` said "To resume, repeat the command with --data-dir", and the client then removed that directory.

**Cause.** The client passes its temporary directory as `--data-dir`, so the command took it for the user's.

**Fix.** The client sets `SHUNTER_NO_RESUME_HINT` for such a directory. Errors keep the hint, because the client then keeps a directory with a solution, or says that it has removed it.
A filter in the client would miss a terminal, which the command writes to directly.

**Test.** `test_resume_hint_names_deleted_directory`.
