# A job stalled on disks that only their log had filled

**Found by** the storage tester, as a regression of [the check of the leader's disk](oversized_submit_stops_equal_disks.md).

**How it showed.** The log and its part of the reserve left 300 KiB free. The presolved model was refused at each upload, although a snapshot would have freed enough.

**Cause.** Only replicas that had started on a full disk took that snapshot, and the refusal now prevented their restart.

**Fix.** A replica that lacks the space for a blob serializes its state, at most every 5 s. It takes a snapshot if two copies and 64 KiB fit in the free space
and are smaller than the log. A snapshot that does not fit would stop all replicas.

**Open.** With a larger state the job still waits until space is freed. The reserve could hold that snapshot, but while it is released,
space checks would count it as free. This was not attempted. Undoing the check would let one submit stop a majority again.

**Tests.** `test_refused_blob_never_compacts_log`, and the expected failure `test_refused_blob_compacts_no_log_with_large_state`.
