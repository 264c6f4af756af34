# An upload made the client's own probes fail

**Found by** the clients tester.

**How it showed.** Over an uplink with a queue of 2 to 4 s, a submit ended as `outcome_unknown`, every time, in a healthy cluster.

**Cause.** Probes of the leader waited in the queue that the upload filled, several times if they needed a new connection. One timeout of 3 s
abandoned the upload.

**Fix**, in both clients:

- The probes keep the connection that found the leader, and the upload gets its own.
- A silent probe stays pending, and the client searches for another leader meanwhile. A refusal or another leader ends the attempt.
- Otherwise the attempt ends 8 s after the last confirmation or the last progress of the upload.

Progress alone is not enough: the socket's buffer takes megabytes at once, and then drains unseen. A longer probe timeout alone would
leave no time for a failover within the 10 s.

**Tests.** The one of `tests/regressions` with this name, and `test_upload_moves_to_the_next_leader_if_its_own_is_paused`.

**Cost.** One more TLS handshake for a submit from the command line. A queue of more than 7 s can still end an upload.
