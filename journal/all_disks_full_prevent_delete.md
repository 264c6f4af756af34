# Three disks that fill together

**Found by** the operator tester, with [`full_replica_keeps_deleted_jobs`](full_replica_keeps_deleted_jobs.md).

**How it showed.** A presolved model fitted on none of three equal disks. The replicas stopped and restarted in turn, and acknowledged `delete`s freed nothing.
That entry's fix covers this case, which `test_delete_frees_all_disks_that_lack_space_for_a_blob` now shows.

**Still open.** If a majority of the disks has no space for a second copy of `log`, no leader starts, so no `delete` commits: `test_all_disks_full_prevent_delete`.
Nothing is lost, and the cluster continues once the operator frees that space.
