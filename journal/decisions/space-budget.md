# One rule for a shortage of disk space

**Problem.** Five tests of full disks were open, and each earlier fix had added a case:

| Test | Cause |
|---|---|
| `test_other_process_takes_released_reserve` | A full replica truncated its whole reserve, which made it free space for every process |
| `test_refused_blob_compacts_no_log_with_large_state` | The snapshot after a refusal could not use the reserve, which exists for exactly that write |
| `test_refusal_keeps_superseded_blobs` | The last 256 entries stayed after that snapshot, and pinned their blobs |
| `test_refused_replan_retains_deleted_model` | One flag meant both "was committed" and "no proposal waits for it" |
| `test_submit_before_compaction_misses_existing_job` | A repeated submit did not wait for the snapshot that full disks had just triggered |

**Decision.** At a shortage a replica returns to its minimum: the state, and the blobs of the state. The reserve is an account that writes draw from. It is never released.

- A write that fails with `ENOSPC` while the reserve is open truncates it, continues after the stored bytes, and allocates the rest again. Space that a compaction frees returns to it within 0.5 s.
- A client's request pins its blobs, so their retention of 10 minutes is only a cache, which a shortage ends.

## Options

| Option | Result |
|---|---|
| Preallocated log segments | Not built. It changes the log's format and its detection of torn writes, and covers neither snapshots nor blobs |
| Release half of the reserve at each start | Not built. It survives a fixed number of restarts only |
| Punch a hole of the needed size | ext4 ignores a hole beyond the end of a file, and a reserve inside the file would be copied by backups |
| Truncate, write and allocate again (chosen) | All five tests pass. Another process can still take the space during that one write |

**Wrong guess:** that compressed blobs had broken the set-up of `test_refused_blob_never_compacts_log`. It passes unchanged once the snapshot can use the reserve.
They had broken that of `test_reserve_resize_passes_space_check`, whose model now has random costs.
