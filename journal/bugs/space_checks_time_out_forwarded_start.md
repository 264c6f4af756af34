# Over slow links, an update with a start never committed through a follower

**Found by** the history tester.

**How it showed.** At a round trip of 0.9 s, each attempt to send a start of 40,000 values to a follower ended with `no reply in 7s`, and none committed.

**Cause.** The start and its solution each had a [space check](model_that_fits_only_the_leader_prevents_delete.md) on new connections.
The follower dropped the request before its proposal, and the next attempt repeated both checks.

**Fix.** The leader keeps the last set of blobs for which a majority confirmed the space. For 15 s, a check that requires no other blob passes without a query.
A longer timeout would have broken the limit of 10 s for a reply.

**Cost.** Space that another writer takes within those 15 s is not noticed, as during a transfer. The reuse therefore
[needs a margin](reused_space_check_stops_followers.md).

**Test.** `test_space_checks_time_out_forwarded_start.py`.
