# A client reports a broken reply as a lost quorum

**Found by** reading the code.

**How it showed.** If each reply of a healthy leader stalled or broke off, the client ended with "no coordinator with a majority answered", and advised to start the missing ones.

**Cause.** The attempts used up the deadline, so the last search for the leader failed before its first probe. Its error replaced those of the attempts.

**Fix.** After more than five attempts, a search of under a second does not count. The message says that a leader with a quorum did not complete the request, and has the first attempt's error.
A read keeps the code `no_quorum`, which is the one that tells callers that nothing changed and that they can retry. With `failed`, a proxy that cuts long polls would end `wait`.

**Cost.** None. **Tests.** `truncated_replies_of_a_leader_are_not_reported_as_a_lost_quorum`, and for Python the test of this name.
