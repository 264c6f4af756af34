# An interrupted `rotate 3` blocked every later stage

**Found by** the operator tester, as a lead from the code.

**How it showed.** After SIGKILL during the removal of `credentials/next`, each of the three stages failed, until that directory was removed by hand. The old credentials were revoked by then.

**Cause.** The files are removed in the order of the directory. With `stage` at 2 and without `ca.pem`, stages 2 and 3 lack their input, and stage 1 is not the next one.

**Fix.** Stage 3 empties `stage` before the removal, which ends the rotation in one atomic write. A repeat then says that the next stage is 1, as after any completed rotation, and that stage removes the remaining files.

**Test.** The test of this name kills the command at each `unlinkat`.
