# Ctrl-C during a submit printed nothing, and left a running job

**Found by** the clients tester.

**How it showed.** SIGINT between the commit of `solve --cluster` and its reply killed the process with empty output.

**Cause.** The signal handlers were installed after the submit. `submit`, `cancel`, `update`, `resume` and `delete` had none.

**Fix.** All these writes go through one function that installs the handlers first. After a signal it names the request id, waits 2 s for the reply, and then reports `outcome_unknown`.
A `solve` that is interrupted before its first poll prints the status from the submit. In Python, a `KeyboardInterrupt` gets the request id as a note.

**Test.** `test_interrupted_submit_leaves_unreported_job.py`.

**Cost.** An interrupted write can take 2 s longer to exit. A second signal ends it at once.
