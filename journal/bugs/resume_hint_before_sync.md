# A local solve offered its directory before it was synced

Known from the storage journal. `solve` without `--data-dir` printed "To resume, repeat the command with --data-dir" at once, but defers
all syncs for a second. Only the next disk operation after that second synced the files, so during a long presolve a power loss could take the job.

A timer now syncs the directory after the second, and the hint is printed after that. A solve that is killed earlier prints no hint.
`test_resume_hint_before_sync` traces the system calls, and requires a sync of the log before the hint.
