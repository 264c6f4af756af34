# Uploads were held whole in the leader's memory

**Found by** a review of the journal's known limits. Four concurrent uploads of 185 MiB gave the leader a peak of 731 to 905 MiB.

**Cause.** The queue between the connection and the parser had no bound. Without `options` before `model`, the parser could not start
before the last byte, since a later `options` may name the format.

**Fix.** The queue holds 16 chunks, so the parser's speed limits the sender. A model that arrives before its options goes to an unnamed
file in `TMPDIR` beyond 16 MiB. The data directory was not used, because a full one stops the replica.

**Test.** `test_uploads_queue_in_leader_memory`.

**Cost.** Up to 2 GiB in `TMPDIR` for each of four such uploads; the command line and the Python client send `options` first. Starts,
fixings and decompositions are still held whole, since they are parsed against the model.
