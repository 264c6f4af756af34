# A snapshot exceeds the reserve on full disks

**Found by** the operator tester. With 3,000 queued jobs, each replica took a snapshot, ran out of space and exited, at each start.

**Cause.** The reserve assumed that the state is no larger than the log and the last snapshot. The record of a small job is larger than its entries, and
much larger than those of 0.2.0. Two of the three places that trigger a snapshot did not check that it fits.

**Fix.** - On a full disk, no snapshot starts unless the encoded state fits. One that frees nothing must also leave the space for the next.
- The reserve's margin grows with the log. Adding the log a second time to the fixed margin also enlarged the reserves of small logs, for no gain. Sizing it from the encoded state was rejected: a start needs the size before it has replayed the log.
- The verdict on a job of an earlier format causes a snapshot, so the reserve follows the conversion while there is space.

**Test.** `test_snapshot_exceeds_reserve_on_full_disks.py`. **Cost.** Up to 64 MiB more of reserved space, or the size of the snapshot if that is larger.
