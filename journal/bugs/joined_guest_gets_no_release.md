# A guest that had joined the job got no release

**Found by** a lead from the code of [the release of guests](release_of_guest_ends_offer_of_other_job.md).

**How it showed.** In a script of the scheduler, a slow guest joins the job, and another guest confirms the claim. The first gets only `ReleaseCertificate`, which does not end the evaluation of a guest.
It finished that evaluation on one more thread, and the leader ignored the result. No bound was affected.

**Cause.** The scheduler chose the message by the worker's membership at the release, and not by the request that it had sent.

**Fix.** A claim records its guests, and each pending one gets `ReleaseGuest`.

**Test.** `guest_that_has_joined_the_job_is_released_from_its_evaluation`.
