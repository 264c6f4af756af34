# `replica add` was refused, and then took effect

**Found by** the history tester. The leader and the new replica crashed during the copy. The command's retry ended with `cannot reach replica 4`.
The replica restarted within 3 s and became a voter, which `cluster.toml` lacked.

**Cause.** The retry treated the learner of the first attempt as a non-member, and polled it. The failed poll became the result of the request id,
while `resolve_learners` went on to promote the learner.

**Fix.** An attempt that finds the learner waits for its promotion or its removal. An attempt whose poll is overtaken by a change of the membership starts again.
A removal had the same mistake: it could end with `conflict` after an earlier attempt had committed the joint membership. It now finishes that change without a poll.
That case was read in the code, and has no test.

**Not changed.** An addition whose learner has not caught up after 120 s ends with an error, which says that the learner still becomes a voter.

**Tests.** `test_refused_replica_add_takes_effect.py` and `retried_addition_is_refused_only_after_its_learner_is_removed`.
**Cost.** The retry for a dead learner fails only after its removal, which takes 3 s of silence.
