# A leader with a closed port kept leading

**Found by** the operator tester.

**How it showed.** A firewall dropped the packets to the leader's port. No worker or client reached it, and there was no failover.

**Cause.** Raft uses only connections that the leader opens, so it kept its quorum.

**Fix.** A leader to which no node has connected for 3 s asks the voters to connect. If a majority reports a failure twice in a row, it hands over to one of them.
Any accepted connection cancels the count, and one that is accepted and closed is no failure. So neither many handshakes nor the limit of open files moves the leadership.

**Tests.** `test_leader_with_closed_port_keeps_leading`.

**Cost.** Two connections per follower every 6 s.
