# A blob that changed under the running leader gave a wrong optimum

Found by the replication tester.

**Symptom.** One bit of a cost flipped in the leader's model blob. Solutions were then priced against the damaged model, and the job ended as
`optimal` at about 114460 instead of 9447. A new worker refused the blob's hash for ever.

**Cause.** Files from 1 MiB on were mapped and hashed once, and the coordinator's caches kept the mapping, which follows the file. A new upload
of the same model was discarded, because its hash was in the index.

**Fix.** `read_file` copies, so every cache holds bytes that were checked. An upload of a stored blob is compared with the file, and replaces it if they differ.

**Cost.** The blobs in a coordinator's caches are now anonymous memory, which the kernel cannot evict. In one run with a rail model of 400,000 variables,
the leader had 360 MiB of it once its workers had the model, against 241 MiB before. Its proportional set size was 370 MiB, against 332 MiB.

**Tests.** `files_of_both_sizes_read_back_across_a_deferral`, and the regression test of this name.
