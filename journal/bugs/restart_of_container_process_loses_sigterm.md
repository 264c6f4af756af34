# A restarting worker loses SIGTERM if it is process 1 of a container

**Found by** the tester of the worker fixes, from the code.

**How it showed.** A worker in its own PID namespace restarted itself at its memory limit. A SIGTERM in the first 5 to 33 ms of the new program was ignored in 5 of 5 runs, and the worker joined the cluster again.
Without the namespace, the same signal ends the worker, but with the signal's status instead of the code 0. That happened in 4 of 17 runs with a random delay after the restart's log line.

**Promise.** SIGTERM stops a worker ([cli.md](../../docs/user/cli.md#clusters)), and the changelog says that it also stops a node that is restarting itself. The `Dockerfile` makes `shunter` process 1,
so such a container runs until its SIGKILL, and then loses the work since its last checkpoint.

**Cause.** [The earlier fix](restart_loses_sigterm.md) covers the time up to `execve`. That call resets the handlers, and the kernel discards a signal without a handler for process 1.
`watch_stop_signals` in `crates/cli/src/main.rs` installs them only after the arguments are parsed and the runtime has started. A blocked signal would stay pending across `execve` in `crates/cli/src/restart.rs`.

Version 0.3.0 does not restart at the memory limit, so the test does not apply to it. Its other restarts have the same window by the code, and so does the first start of any version.

**Fix.** Process 1 blocks the stop signals before `execve`, and the new program unblocks them once it has its handlers.

**Rejected.** Blocking them in every process: outside a container, the program's file can have been replaced by 0.3.0, which would never unblock them. There the signal ends the process anyway.
No program can close the window of its first start, which begins before its first instruction.

**Test.** The test of this name.
