# A raised cluster version stopped the admission of workers

After a rolling upgrade to a later protocol version, the leader answered the API, but admitted no worker until the next election. Connected workers
went on, so the search stopped only when stage 3 of a rotation closed their connections. Both seeds of the scenario `maintenance` failed that way.

The end of any background task of the coordinator cleared the scheduler's handle. That was meant for a shutdown, but the task that raises the version
returns once it is done. Now only a shutdown, a failure of the replica or the end of the term clears the handle.

## Why no test saw it

| Test | Gap |
|---|---|
| The scenario `maintenance` in CI | It restarts into the same build, whose task returns at the start, before any term |
| The Rust test with two protocol ranges | It had no worker. It now ends with a worker's admission |
| The simulator | All its nodes have one protocol range |

My first guess was the rotation, because the failure followed it by seconds, and the upgrade by 20 s. A worker that logged no error at all
ruled that out: its handshakes succeeded, and the leader redirected it to itself.
