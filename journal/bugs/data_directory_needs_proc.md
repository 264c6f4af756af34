# No data directory worked without /proc

**Found by** a review of the fix of [the recreated directory](replica_writes_into_recreated_directory.md). No release has it.

**How it showed.** Without a mounted `/proc`, as in a chroot, a `solve` failed with "cannot use DIR: No such file or directory". 0.3.0 solves the model there.

**Cause.** That fix reached the locked directory through `/proc/self/fd/N`.

**Fix.** `openat`, `renameat`, `unlinkat`, `statat` and `fstatvfs` on the locked handle.

**Rejected.** The plain path where `/proc` is missing: it would bring the first bug back there.

**Cost.** None. **Test.** The test of this name.
