# One `duals` request aborted two coordinators

**Found by** the clients tester.

**How it showed.** Under `ulimit -d` of 1 GiB, a viewer's `duals --relaxation` of an accepted set cover aborted the leader, and its retry the next one.

**Cause.** Only requests with a body had a memory estimate. Small requests had no common limit, and nothing limited the factors of the simplex method.

**Fix.** Every request gets a reservation from one budget (`route_memory.rs`), and keeps it until its reply is sent. A read of a job is estimated from the length of its model blob.
`duals` adds 80 bytes for each nonzero and 500 for each row or column of its program. No estimate bounds the fill of the factors, so the solve extends its reservation as the process grows.
If that fails, it stops the simplex method, also within a factorization, and the first-order method continues.

| `duals --relaxation`, dev profile | Rows, columns, nonzeros | Peak after 2 s and at the end, MiB, without a limit |
|---|---|---|
| ivu52 | 2,116; 157,591; 2.2 million | 244; 291 |
| buildingenergy | 277,594; 154,978; 0.8 million | 362; 473 |
| Generated rail | 215,598; 400,000; 2.7 million | 511; 626 |
| The tester's set cover | 280,000; 160,000; 1.7 million | 408; 1,108 |

The rail model gets its duals on a coordinator of 1 GiB (peak 650 MiB), and with both kinds of penalty on one of 3 GiB (1,143 MiB). The set cover gets estimates on one of 700 MiB (579 MiB).

**Rejected.** Solving on a worker needs a new message and a free worker. A fair semaphore for the budget can deadlock, since a growing upload would queue behind a reader that waits for its bytes.

**Also.** A small program waited behind another user's large one, outside its time limit. It now has its own permit. The tester's fuzzer found `is_optimal` duals 0.9% below the optimum of a model with
coefficients of 1e11 (seed 7101504), so the simplex method now repeats its solve at lower primal tolerances.

**Wrong guess.** The first fix assumed that the solution of an accepted model always fits. With 42 MB of names under `ulimit -d` of 512 MiB, the doubling buffers of its text and its JSON aborted the coordinator.
Large replies now have buffers of their exact size, whose allocation can fail as `too_large`. Smaller arenas of the allocator, or none, did not prevent aborts.

**Limits.** Caches and freed blocks are outside the budget. With four models near the limit of a submit and 30 concurrent requests, a coordinator that counts 256 MiB peaked at 391 MiB, and one that counts 512 MiB at 467 MiB.
The first figure fell to 363 MiB once a large request emptied the caches when the process lacks room for it. The model that a status decodes for its `plan`, and the factors in the completion of a start, are not measured.

**Cost.** A request can wait for others that hold the memory. Under a tight limit, `duals` returns estimates where it would have aborted.

**Test.** `test_duals_request_aborts_coordinators.py`, and `every_route_has_its_memory_use`, which fails for a route without an entry.
