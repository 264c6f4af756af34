# Long polls at followers used up the leader's connections

**Found by** the stress tester. With 400 long polls at each of three replicas, a third got `no_quorum` from a healthy cluster.

**Cause.** Each forwarded poll held a connection to the leader, and probed it on another. Beyond its 1,024 connections the leader
queued the probes, and their timeout counted as its loss.

**Fix.** A follower waits for the change in its own ledger, and then forwards the poll with the rest of its timeout, 32 at a time. The answer is still the
leader's. A replica also accepts 1,024 more connections, on which leader probes and forwarded requests pass at once. A client's request on
one of them waits for one of the first 1,024, as it did in the listen queue.

The first version forwarded a plain read. A follower that lagged behind the client's revision then answered without waiting, which a
history check under faults found. A refusal beyond the limit was rejected: it would end a `wait` that now only pauses.

Health checks were exempt at first, which let clients without a token pass the limit (`test_connections_beyond_the_limit_are_not_served`).
They wait like any request, so a replica at its limit is not ready.

**Tests.** The two of `test_forwarded_polls_exhaust_leader_connections.py`, and `long_poll_on_any_replica_ends_with_the_change`.

**Cost.** Up to 1,024 more open files on a replica.
