# Each worker process held its own copy of the model

**Found by** the fault test `test_workers_with_one_cache_map_one_copy_of_the_model`. A regression of
[the fix for damaged cache files](../bugs/corrupt_worker_cache_gives_wrong_optimum.md): 169 MiB for each process at 400,000 variables.

**Cause.** A mapping of the cached file follows later damage, so each process kept the bytes that it had hashed in private memory.

**Fix.** The first process copies a blob into a memfd and seals it against writes and changes of its size. Every holder announces its
descriptor by the name of an empty file in the cache directory. Another process opens it through `/proc`, checks the seals, maps it and
only then hashes it. So the copy lives as long as any holder, and no process trusts another one. A lock on the directory keeps processes
that start together from making several copies. It is given up after 2 s, since its holder may be paused.

**Limit.** Processes of different users or PID namespaces cannot open each other's descriptors, and keep their own copies.

**Failed attempt.** Symbolic links to the descriptors. Whatever follows links took them for large files on the disk.

**Tests.** That test, unchanged but for its mark, `test_corrupt_worker_cache_gives_wrong_optimum`, and the four tests in `shared_blobs.rs`.

**Cost.** One more copy of each blob while it is loaded, and one descriptor. Not measured.
