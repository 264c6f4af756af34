# Under `ulimit -v` or `ulimit -d`, admitted submits still ended the coordinator

**Found by** the tester of the service and client fixes.

**How it showed.** Under `ulimit -v` of 512 MiB, three clients repeated a `duals` and a submit of 1.9 million nonzeros. The coordinator exited within 35 s with "memory allocation of 46207936 bytes failed", and the clients got `outcome_unknown`.
Random mixes of these requests ended it under `ulimit -v` of 400 and 512 MiB, also with one client, and under `ulimit -d` of 352 and 512 MiB (10 of 10 runs). One run of 70 s under `ulimit -v` of 1,024 MiB passed.

Under `ulimit -d` of 352 MiB no `duals` is needed: one client submits four smaller models, and then repeats that one. With 0.3 s between the submits, one run passed. With three clients, 0.3.0 and commit a2d36e4d exit too.

**Promise.** O23: a request that does not fit is refused as `too_large`. [The earlier fix](submit_after_duals_aborts_coordinator.md) is incomplete.

**Cause.** That of the earlier entry: `memory.rs` admits by resident memory, and a large block cannot use the free arenas. Between the submits, the coordinator maps 245 of its 352 MiB, of which 110 are resident.
The allocation that fails is mostly the blob in `BlobWriter::into_bytes`. If the read of a blob fails instead, the replica advises to repair or empty its intact directory, or logs "replacing a damaged blob".

**Tried.** The global allocator passed each block of 128 KiB or more to the C library, with `MALLOC_MMAP_THRESHOLD_=131072`, and copied a block whose `realloc` crosses that size.
Such a block has a mapping of its exact size, which grows in place and ends with it. The first test then passed in 3 of 3 runs, and the second in 2 of 3, whose failure was not examined.

**Fix.** Under either limit, a coordinator uses only the allocator of the C library, with that fixed threshold. It selects it at its first allocation, from a variable that it sets when it executes itself again.
A large block then ends with its mapping and grows without a copy, and the free space of small blocks merges. Workers and processes without a limit keep mimalloc.

| Peak of the mapped data in MiB, one run each | The C library from 128 KiB on | The C library alone |
|---|---:|---:|
| Submits after smaller ones, under 352 | 314 | 194 |
| Submits beside `duals`, under 512 of address space | 379 | 288 |
| [A submit after `duals`](submit_after_duals_aborts_coordinator.md), likewise | 310 | 201 |

So the attempt above was incomplete because mimalloc's arenas for the small blocks alone take about 100 MiB.

**Cost.** Under a limit, a coordinator allocates more slowly, and faults in each large block anew. The C library took 13% of a loaded leader when it was the only allocator, and kept [more resident memory](../decisions/soak.md).
The three tests above took the same time with both variants. A process without a limit has one more branch in each call of its allocator.

**Tests.** The two in the file of this name.
