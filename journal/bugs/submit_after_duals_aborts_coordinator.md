# Under `ulimit -v`, an admitted submit ends the coordinator after a `duals`

**Found by** the tester of the operator's tools.

**How it showed.** A coordinator under `ulimit -v` of 512 MiB answered `duals --relaxation` for a model of 100,000 rows and columns. A later submit of 2.7 million nonzeros, which is within its limit,
ended it with "memory allocation of 65407936 bytes failed", and the client got `outcome_unknown` (8 of 8 runs). Without the `duals` the same submits succeed.
At 300 and 400 MiB, three clients with ordinary submits, reports and `duals` ended it within 20 s. The same kind of sequence passed under `ulimit -d` of 512 MiB, and under `ulimit -v` of 640, 768 and 1,024 MiB.

**Promise.** O23: a request that does not fit is refused as `too_large`. Version 0.3.0 does not start under that limit.

**Cause.** `PROCESS_LIMIT_BYTES` in `crates/interface/api/src/http/memory.rs` takes half of the limit, and the admission measures only resident memory. An idle coordinator already maps 140 MiB.
The vectors of `duals` are below 8 MiB each, so they come from arenas, which are never unmapped: afterwards the process maps 340 to 370 MiB, of which 44 to 79 are resident.
The submit's large blocks have [mappings of their own](freed_arenas_exhaust_address_limit.md), and cannot use that space. Without those separate mappings this sequence fails too,
but the three clients at 400 MiB then passed for 70 s (one run each).

**Fix.** The limit is half of what `ulimit -v` has beyond the 160 MiB of an idle coordinator. A request then has as much address space for each byte of its estimate as under a large limit, where the failure was not seen.

**Tried.** Mappings of their own for all blocks over 512 KiB lowered the mapped size after `duals` from 289 to 232 MiB, but raised its peak from 359 to 435, and `duals` then ended a coordinator of 400 MiB.
With 1 MiB, and without any arenas, the last submit still ended it. A limit that follows the mapped size would refuse requests that fit into the free arenas.

**Cost.** Under `ulimit -v`, a coordinator counts 80 MiB less, so it refuses the two requests above.

**Test.** `test_submit_after_duals_aborts_coordinator.py`.
The `duals` of the original sequence may be `too_large` there, which O23 allows: the fix is a lower limit, and that request is above it.
So the test adds a `duals` and a submit just within the new limit, and requires that both succeed. [Other sequences](submits_beside_duals_abort_coordinator.md) still ended the coordinator.

So did this one, rarely: after 8 passes in runs of the whole suite, the submit ended the coordinator in a run on a heavily loaded machine. The lower limit made the failure rarer, and [another allocator](submits_beside_duals_abort_coordinator.md) removed its cause.
`test_admission_subtracts_idle_mappings_from_address_limit` keeps the lower limit itself under test.
