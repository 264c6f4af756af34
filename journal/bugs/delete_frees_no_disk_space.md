# `delete` freed no disk space

**Found by** the operator tester. The 34 MB of a deleted job stayed for as long as the cluster was idle, so `delete` could not make room
on a full disk.

**Cause.** Log entries and the last snapshot pin their blobs, and a snapshot was taken only after 64 MiB of new data.

**Fix.** Five seconds after a deletion, each replica takes a snapshot, and purges the log up to that entry. The snapshot alone is not
enough, since the last 256 entries stay in memory and keep their pins. The delay lets a series of deletions share a snapshot, and lets
followers fetch the entries first. A blob still stays for 10 minutes after it was stored.

**Tests.** The two of `test_delete_frees_no_disk_space.py`.

**Cost.** Up to one snapshot in 5 s while jobs are deleted. A follower that lags behind a deletion by more gets a snapshot instead of entries.
