# The trivial solutions of compressed models end the coordinator

**Found by** the tester of the service and client fixes.

**How it showed.** A coordinator that counts 256 MiB admitted twelve models of 2.6 million nonzeros with 950 continuous variables. Two seconds after twelve workers joined, it exited with
"memory allocation of 62518736 bytes failed" in `expand_blob` (4 of 4 runs). With a cutoff, which disables the trivial solution, it continues. 0.3.0 exits too, so [the earlier fix](concurrent_jobs_exceed_coordinator_memory.md) is incomplete.

**Promise.** O23, and the CHANGELOG: the models of many jobs that start together do not exhaust a coordinator's memory.

**Cause.** `try_trivial_solution` in `trivial_solution.rs` takes 8 times the stored size of the blob from its budget. These blobs have 1.2 MB and expand to 62 MB, so six trivial solutions fit into the 64 MiB.
Each keeps its problem during a completion of up to 5 s. With blobs of 2.4 MB, 2 of 4 runs failed. The header of a compressed blob has its expanded size.

**First fix.** A trivial solution also reads that header, and takes at least twice the expanded size from the budget.

The test failed in 4 of 4 runs without that change, and in 6 of 14 with it. The one failure that was examined is a failed allocation in the coordinator.

**Second fix.** [Free arenas](submits_beside_duals_abort_coordinator.md) caused the rest: with the allocator of the C library, the coordinator maps at most 290 of its 512 MiB.
The problem of a trivial solution also counts toward [the budget of all problems in use](concurrent_solutions_exceed_coordinator_memory.md).

**Test.** `test_trivial_solutions_exceed_coordinator_memory`.
