# On a full disk, only the first `delete` frees space

**Found by** the cluster tester.

**How it showed.** A replica with 1,200 or 4,000 small jobs started on a full disk. The first `delete` removed the job's model. Each later one was acknowledged, but its files stayed, and the replica logged nothing.
In 0.3.0 the replica stops with a storage failure instead.

**Promise.** docs/operations/replication.md, The data directory: `space-reserve` holds the size of the snapshot, and `delete` returns a cluster with full disks to service.

**Cause.** The snapshot after the first `delete` takes its blob from the open reserve, and so does the optional `snapshot-copy`. With 4,000 jobs, the reserve fell from 9,984 to 992 KiB, and the state had 7,248 KiB.
From then on `has_space_for_snapshot` is false, so `compact_storage` never releases the blobs. Removing the copy would make room.

**Fix.** The copy takes only free space, never the reserve, and a full disk removes it if the next snapshot needs its space.
The reserve took the snapshot's size from the length of that copy, so it would have shrunk without it. The blob store now tells the disk that size.

**Cost.** A full disk may have one copy of its snapshot. **Test.** The test of this name.
