# A delayed cancel of `--absolute-gap` stops a resumed job

**Found by** the history tester, with a proxy that held the cancel back during an outage of 10 s.

**Cause.** After `outcome_unknown`, both clients cancelled again with a new request id, so the ledger did not know the first attempt.

**Fix.** The id changes only after a reply.

**Test.** `test_absolute_gap_cancel_applies_twice.py`, for both clients. **Cost.** None.
