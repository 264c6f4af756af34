# The replaced cluster token completes a write after `rotate 3`

**Found by** the operator tester. A request that had sent its headers before the rotation created a permanent admin token after it.

**Cause.** The cluster's token was compared only when the headers arrived, and the ledger accepts every request of that token.

**Fix.** The leader compares it again before it proposes, and before each step of a membership change. A follower forwards its client's token instead of
its own, which may already be the new one. Closing the API connections was rejected: it would end the requests of valid tokens too.
Both clients repeat an attempt that was refused while their token file changed, so a long upload survives a rotation.

**Test.** `test_rotated_token_completes_write.py`, on the leader and on a follower. **Cost.** An upload that spans stages 2 and 3 is sent twice.
