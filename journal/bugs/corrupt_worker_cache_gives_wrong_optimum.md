# A flipped bit in a worker's cache file gave a wrong optimum

Found by the proofs tester.

**Symptom.** One bit of a cost changed in the cached presolved model of a running worker, and the job ended as `optimal` at 145.03 instead of 143.42.

**Cause.** The worker checked the hash once, and then computed bounds from a mapping, which follows the file.

**Fix.** The worker keeps the bytes that it has checked in its own memory. The cache only saves downloads.

**Rejected.** Hashing the mapping again before each checkpoint misses a page that is read wrongly once and then evicted, and a read error
of a mapping is a SIGBUS. `mlock` needs a privilege, and does not stop a write to the file.

**Cost.** The worker processes of a machine no longer share the memory of the model and the presolved model. For a rail model of
400,000 variables these have 88 and 81 MiB. In one run with three workers on one cache, 3 s after all had the model, their anonymous memory was
578, 400 and 232 MiB, against 388, 77 and 62 MiB before. Their proportional set sizes summed to 1,224 MiB, against 700 MiB.
[A sealed memfd](../decisions/shared-model-memory.md) later removed that cost.

**Tests.** `loaded_blob_does_not_follow_its_file`, and the regression test of this name.
