# `--audit` grew the coordinator's memory with the running time

A known issue of the previous release.

**Symptom.** With `--audit`, the coordinator's memory grew about twice as fast as without it, although the open tree stayed small.

**Cause.** The ledger kept every decoded refinement until `delete`, and each snapshot serialized them all again.

**Fix.** The leader stores the oldest refinements as a blob once they have 4,096 subtree nodes, and commits `ArchiveAudit`, with which every
replica drops them and keeps the hash. The threshold of a running job doubles after every 64 blobs, up to 2^20 nodes, so that a long job
has few files. Jobs of earlier formats are archived in the same way. The export reads the blobs first.

**Measured.** A market split model on 16 workers of 32 threads and one core, one run each. From 38 s to 158 s, the coordinator's anonymous memory
grew by 8,904 KiB before the fix, by 3,992 KiB after it, and by 4,224 KiB without `--audit`.

**Failed attempt.** Archiving every 5 s left the growth in the first minute at 7,440 KiB, against 4,016 KiB without `--audit`. It now runs every 0.5 s.

**Cost.** The refinements of an audited job are written and replicated a second time.

**Tests.** `archives_and_memory_hold_each_refinement_once_and_in_order`, `audit_archive_is_kept_with_its_tree_and_applies_to_no_other`, and
the regression test of this name. That test first compared the resident memory of two runs over 45 s. After the fix, an audited run still
grows by up to 2 MiB more in its first half minute, which is more than that test allowed: it held in one run and would have failed in another.
It now counts the refinements that remain outside blobs, and replays the export.

**The resident size cannot decide this.** On a knapsack job it fell by up to 4 MiB and rose by up to 16 MiB between samples 15 s apart, with or without `--audit`.
`audited_job_needs_no_more_heap_than_another` counts the allocated bytes of a coordinator instead. After a million subtree nodes, the audited job held 23 KB more than a
plain one, and 66 MB more with the archiving disabled. The test allows 1 MiB.
