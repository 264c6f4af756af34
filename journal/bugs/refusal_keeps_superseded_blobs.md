# A shortage of space frees no superseded root state

**Found by** the storage tester.

**How it shows.** A submit is refused on disks that hold over 800 KiB of superseded root states. They stay until any job is deleted.

**Cause.** `reclaim_space_after_shortages` takes a snapshot, but purges no log. The last 256 entries still pin their blobs.

**Still open.** No fix was tried. It would purge the log, and count blobs when it decides whether a snapshot frees space.

**Test.** `test_refusal_keeps_superseded_blobs` (expected to fail).
