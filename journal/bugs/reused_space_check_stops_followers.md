# A reused space check let a model stop both followers

**Found by** the storage tester, as a regression of [the reuse of space checks](space_checks_time_out_forwarded_start.md).

**How it showed.** A submit was refused for its start, five small jobs were submitted, and within 15 s the first model was submitted again.
It no longer fitted, both followers stopped, and they could not start again.

**Cause.** The confirmation served any request, whatever had been written since, and however little space had been left.

**Fix.** The query lists a margin of 64 MiB as one more blob, so the reply tells both the missing bytes and whether that margin exists. The messages are unchanged.
A confirmation is kept only with the margin, and only until the leader has written half as much in blobs.

**Cost.** On disks without that margin each attempt repeats its checks. At a round trip of 0.9 s, a large start then has to be sent to the leader.

**Test.** `test_reused_space_check_stops_followers.py`.
