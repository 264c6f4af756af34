# After a restore, `replace` stopped a job that got the id during the upload

**Found by** the history tester.

**How it showed.** The call succeeded, and an unrelated job was cancelled.

**Cause.** The identity was checked once, before the body was read, and an unused id passed.

**Fix.** Within one history a job keeps its id, so only an unused id can change its meaning. The request now treats such an id as unknown until its end, and a read checks it again before its reply.

**Other options.** The identity could be a field of each operation. That needs a ledger change, and would not cover the read of `start_job`.

**Test.** `test_partial_request_bodies.py`, under this name.

**Cost.** A second read of the ledger, only for an unknown id.
