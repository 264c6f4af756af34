# A worker waited for a slow peer although the leader was idle

**Found by** the history tester.

**How it showed.** With a peer that served 40 kB/s, a new worker had no model after 60 s.

**Cause.** A source was replaced only when its transfer failed, which takes a rate below 256 KiB in 10 s.

**Fix.** After 10 s, and then at doubling delays, the worker reports the peer as failed and fetches from the next source too. The first complete copy wins.

**Tests.** `test_slow_peer_delays_healthy_workers`.

**Not chosen.** Ending the slow transfer. The receiver cannot tell which end is slow, and would discard its progress.

**Cost.** Where every transfer between peers takes over 10 s, some copies are sent twice, and more come from the leader.
