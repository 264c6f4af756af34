# A node that restarted itself lost a SIGTERM

**Found by** a tester, from the code. With `execve` delayed by strace, a worker that restarted at its memory limit kept running after the signal.
The operator's tester showed it without strace: under `ulimit -d` of 78 MiB, with the signal during the event loop's wait for memory. That case passes with the fix too.

**Cause.** The signal handler only wakes the event loop, and `execve` discards both. A restart from the handler of SIGABRT did not look at the signal at all, and a coordinator waits up to 1 s for its logger after looking.

**Fix.** The handler also sets a flag. Every restart first installs a handler that exits, and then exits if the flag is set.

**Test.** The test of this name.

**Cost.** None. Such an exit has the code 0, but prints no result.
