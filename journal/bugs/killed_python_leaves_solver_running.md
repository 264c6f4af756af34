# A killed Python process left its solver running

**Found by** a lead from the code of the Python client.

**How it showed.** After SIGKILL or SIGTERM of Python alone, as from a notebook's restart or the OOM killer, its `shunter solve` kept all its threads. Without a time limit it never ended, and it kept the lock of its `data_dir`.
`solve`, `milp`, PuLP and Pyomo share that code.

**Cause.** The client stops the solver only from an exception handler. The solver ignores a closed stdout or stderr, as a command has to.

**Fix.** The client sets `SHUNTER_STOP_WITHOUT_READER`. The solve then stops as at SIGTERM once the pipe of its stdout has no reader.

**Not chosen.** `PR_SET_PDEATHSIG` needs `preexec_fn`, which is unsafe with threads, and does not pass through an `executable` that is a wrapper script.
A signal could also count as the second one, which exits without a commit.

**Limits.** A process that Python has forked without `exec` during the solve holds the pipe until it ends. The temporary directory stays, since it can have the only solution. A running `duals` continues to its time limit.

**Test.** `test_killed_python_leaves_solver_running`.
