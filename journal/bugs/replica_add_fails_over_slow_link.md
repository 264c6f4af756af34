# `replica add` failed at a round trip of 0.8 s

Found by the links tester. A poll has 2 s to connect unless the link is known to be slow, and the leader had never measured the link to a new replica.

`add_member` now first opens a connection with the timeout for slow links, which measures it. A replica whose packets are dropped is reported after 4.2 s instead of 2 s.

Test: `test_replica_add_fails_over_slow_link`.
