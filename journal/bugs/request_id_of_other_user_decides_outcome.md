# All users shared the request ids

**Found by** the leads tester.

**How it showed.** One submitter's refused `cancel` was the result of the owner's, and a submit returned a job that another submitter then deleted.

**Cause.** Neither the key of a stored result nor the index of the jobs included the user.

**Fix.** The ledger derives both from the user of the request's token, which a result that the leader has found now carries too. A job's earlier id belongs to its owner.
A result that was stored before cluster version 5 still answers any user, unless it refused another one, so a retry across the upgrade takes effect once.

**Other options.** With the user in the key that the leader computes, two attempts on either side of the version change would have two keys, and both would apply.

**Test.** `test_request_id_of_other_user_decides_outcome.py`, and the fault scenario `users`.

**Cost.** Two users can no longer share a job by its request id.
