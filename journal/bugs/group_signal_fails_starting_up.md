# Ctrl-C during the start of `up` gave the exit code 1

**Found by** the local tester as a lead, in 11 of about 500 starts.

**Cause.** The signal reaches the whole process group, and `up` could see the exit of a node before its own handler had run.

**Fix.** After a failure, `up` waits 0.5 s for that handler. Only reading the flag after the stop of the nodes was not enough: that stop does not yield if all have exited.

**Test.** The test of this name, which pauses `up` during the signal. **Cost.** A failing `up` exits 0.5 s later.
