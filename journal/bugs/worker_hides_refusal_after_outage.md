# After an outage, a worker did not log that it was refused

**Found by** the operator tester.

**How it showed.** A worker that missed a credential rotation logged only `Connection refused`, and never the certificate error.

**Cause.** A search for the leader warned only in its first second.

**Fix.** It warns once for each address and kind of error.

**Tests.** `test_worker_hides_refusal_after_outage`.
