# A submitter could resume the retired job of another user

**Found by** the review tester.

**How it showed.** The submitter then owned the successor and its request id.

**Cause.** Such a `resume` is a submit in the ledger, which checked an owner only for `--replace`.

**Fix.** The submit names the resumed job, and the ledger authorizes it against that job. The successor has the owner of the retired job, also if an admin resumes it, and the retired job gets an event.
A submit reaches only the retired jobs of its own user, because [request ids](request_id_of_other_user_decides_outcome.md) now belong to a user.

**Test.** `test_successors_of_refuted_jobs.py`, under this name.

**Cost.** A field of the command, under cluster version 5. Before that version only the leader checks the owner.
