# A follower times out a small submit

**Found by** the tester of the request fixes.

**How it showed.** A submit of under 1 MiB with a default penalty got 504 from a follower at each attempt, and created no job.

**Cause.** The follower allowed 7 s for a small body, and the leader dropped the preparation with the connection. The default
penalty takes LP solves, so a file's size no longer bounds that time.

**Fix.** Every submit has the timeout of a long operation.

**Tests.** `test_follower_times_out_small_submit`.

**Cost.** If only the connection of a forwarded small submit becomes silent, the follower answers after 307 s instead of 7 s. A
lost leader is still found by the probes.
