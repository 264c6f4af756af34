# Three disks that fill together

**Found by** the operator tester, with [`full_replica_keeps_deleted_jobs`](full_replica_keeps_deleted_jobs.md).

**How it showed.** A presolved model fitted on none of three equal disks. The replicas stopped and restarted in turn, and acknowledged `delete`s freed nothing.
That entry's fix covers this case, which `test_delete_frees_all_disks_that_lack_space_for_a_blob` now shows.

**Without any free block,** no replica could rewrite its log or store an admission, so no leader started and no `delete` committed.

**Fix.** Each replica of a cluster preallocates that space in `space-reserve`. One that starts on a full disk releases it when a polling barrier needs it, and tells its peers.
While no majority has space, the leader disconnects the workers and refuses files, so the replicas keep running and no checkpoint uses up the reserve. That was the
argument against a plain reserve file. They also take a snapshot, in case the log has filled the disk.

**First attempt.** It only refused new workers. Two followers that restarted within 0.1 s left the leader its term and its workers, whose checkpoints went on.

**Tests.** `test_all_disks_full_prevent_delete` and `test_running_job_leaves_the_reserve_to_delete`.

**Cost.** A disk fills earlier, by the size of the log and of the snapshot and up to 1 MiB.

A blob that fits only the leader is [another bug](model_that_fits_only_the_leader_prevents_delete.md).
