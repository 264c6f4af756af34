# Every attempt of a `replica add` was refused, and the replica became a voter

**Found by** the history tester, as a gap in [an earlier fix](refused_replica_add_takes_effect.md).

**How it showed.** The first attempt polled the new replica before that listened, and its refusal queued behind 12 updates on slow links.
A second attempt with the same request id added the learner, and then got the refusal of the first.

**Cause.** Nothing kept another attempt from changing the membership between the poll of an attempt and the commit of its refusal.

**Fix.** The attempts of an addition or a removal hold a lock for their request id, from before the change until its result is committed.
The commit runs in a task of its own, so a client that disconnects does not release the lock before its proposal is applied.

**Limit.** The lock belongs to one leader. It does not cover a refusal that stays queued while the leadership is lost and regained. That case was read in the code, and not reproduced.

**Test.** `test_queued_refusal_overrides_replica_add.py`.
