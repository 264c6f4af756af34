# The release of a guest ends the offer of its own job

**Found by** a tester of 0.3.0, as a lead from the code.

**How it showed.** In a script of the scheduler, a slow guest gets `ReleaseCertificate` once another guest has confirmed the claim. By reading, the worker applies that to its own job too.
If that job has the same model and offers the same certificate, the offer ends, and the leader no longer holds the certificate. A source offers its last bound only once, so the job can lose it. No wrong bound commits.

**Cause.** The message names only the hash of the certificate, and was the one message for a job that also went to workers outside it.

**Fix.** `ReleaseCertificate` goes only to the workers of the job. A guest gets `ReleaseGuest`, which names the job, and keeps its evaluations by job and hash.

**Cost.** A new message of protocol version 5. During a rolling upgrade, a slow guest finishes its evaluation.

**Test.** `release_of_a_guest_ends_no_offer_of_its_own_job`.
