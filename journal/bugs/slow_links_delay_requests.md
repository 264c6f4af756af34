# Slow links delayed requests beyond 10 s, and `bootstrap` failed

**Found by** the developer who fixed `slow_links_refuse_all_writes`.

**How it showed.** At a round trip of 1 s, the last of six concurrent updates took 20 s. A follower refused every forwarded read and write after 3.8 s.
`bootstrap` could not reach a replica, or ended with `outcome_unknown` before the first election.

**Cause.** Each read of a request asked the quorum again, one of them under the lock that orders the writes, and the wait for that lock had no limit.
The follower's probe of the leader, the polls of `bootstrap` and its wait for a leader all had timeouts for fast links.

**Fix.** A read that follows a confirmed read or commit of the same request within one round trip uses that confirmation. It is linearizable, since the
confirmation began after the request. A short write is refused, before it is proposed, once the lock would make it miss 9 s. The three timeouts grow with the round trip.

The [limit of 1.4 s](slow_links_refuse_all_writes.md#the-limit-that-remains) stays. At 1.6 s, each HTTP request was refused within 5 s, and each command within 8 s.

**Tests.** `test_slow_links_delay_requests` and `test_bootstrap_fails_over_slow_links`.

**Cost.** A short write that waits 9 s for the commit of a large model gets `no_quorum`, which the clients retry. A follower notices a silent leader three round trips later.
`bootstrap` waits up to 120 s instead of 30 s for a silent replica.
