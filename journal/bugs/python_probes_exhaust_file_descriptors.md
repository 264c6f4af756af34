# The Python client held a socket for each request at a paused replica

**Found by** the clients tester as a lead.

**How it showed.** In a loop of requests with one paused follower, the open files grew with each request for 3 s.

**Cause.** Each request probed all replicas, and a probe in its TLS handshake cannot be aborted.

**Fix.** The last leader is probed first, and the others only if it has not answered within 50 ms. So a thread of the caller holds at most 60 sockets at a silent replica.

**Test.** The test of this name. **Cost.** The first request after a leader change takes up to 50 ms longer.
