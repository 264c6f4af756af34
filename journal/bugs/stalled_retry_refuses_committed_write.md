# A stalled retry refused a committed submit

**Found by** the history tester.

**How it showed.** The reply to the first attempt was lost, and the body of the second stalled. Both clients ended with `bad_input`, while the job ran.

**Cause.** A stalled or broken body counted as a malformed request.

**Fix.** It is `no_quorum`, which says that this attempt changed nothing, and which clients retry. So is a full `TMPDIR` during an upload.

**Test.** `test_partial_request_bodies.py`, under this name.

**Cost.** None.
