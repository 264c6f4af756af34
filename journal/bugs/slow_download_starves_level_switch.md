# A slow download keeps another job from its next level

**Found by** reading the code, as a lead.

**How it showed.** A client read an audit export of 1.8 million nonzeros at 256 KiB/s, from a coordinator that counts 256 MiB. Another job waited for its second level with "other requests hold the leader's memory", and that wait counts against its time limit.
A `duals` holds its memory in the same way, for up to its time limit, and further queries can follow it without a pause.

**Cause.** A task of the leader had no precedence over the requests, and a query's client decides how long that query lasts.

**Fix.** After 5 s, a task that would fit without the queries closes their connections. That ends a handler, a streamed reply and a finished reply alike. A query changes nothing, and the clients repeat it.
It applies to every task: a level switch, the release of a job, and the checks and restarts of an upgrade. An upload is never ended.

**Rejected.** An error reply: a stalled reader of a stream would never get it, and the memory would stay.

**Cost.** On a coordinator that cannot hold both, a download of over 5 s starts again after each switch.

**Test.** The test of this name.
