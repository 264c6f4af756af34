# The Python client waited for ever on a silent connection

**Found by** the clients tester.

**How it showed.** `wait_for_job` never returned after a proxy stopped forwarding one connection.

**Cause.** A request had no timeout. The probes of the leader used other connections, and succeeded.

**Fix.** As on the command line, a request is repeated after 30 s without progress, and an upload after 330 s.

**Test.** The one of `tests/regressions` with this name.
