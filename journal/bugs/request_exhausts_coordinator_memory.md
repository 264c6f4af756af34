# One request could exhaust a coordinator's memory

**Found by** the guards tester, as leads, and by the developer of the file limits.

**How it showed.** Under `ulimit -d` of 512 MiB, six requests within all stated limits aborted the leader: a model with many nonzeros, `--relax-rows`,
`--change-penalty`, and a large file as `--start`, `--fix` or `update --start`. A client repeats such a request at the next leader. An audit export was built whole in memory,
and concurrent solution requests each decoded the model.

**Cause.** The limits did not depend on the machine. Only the arrays of the reader survived a failed allocation, and nothing survives a kill by the kernel.

**Fix.** A request has an estimate that grows while its files arrive and are parsed, and is refused above 75% of the coordinator's memory. Large requests run one at a time.
An export is streamed, two at a time. Requests share one decoded model, and four solution files are built at a time.

| Submit of 500,000 items before the fix, dev profile | Peak of the leader, MiB |
|---|---|
| Columns; with a start; with names of 200 bytes | 136; 214; 423 |
| Rows; with indicators; relaxed | 147; 583; 669 |
| Set members; semicontinuous columns | 632; 809 |
| General integers with a change penalty; with names of 200 bytes | 836; 2,485 |
| 5 million nonzeros | 300 |

The peak for a submit and an export of the full-size rail model, before presolve, fell from 555 to 652 MiB to 335 to 344 MiB (three alternating runs).

**Failed attempts.** With all of `ulimit -d` as the memory, 3 of 11 kinds of model still aborted just below the refusal, because that limit also counts reserved address space.
With two thirds, 3 of 6 did. With half, none of those 6 did, in steps of 15% under limits of 682 and 2,000 MiB.

**Rejected.** Measuring the resident memory, or refusing while other requests hold it: a retry could then be refused although its first attempt commits.

**Cost.** The estimate assumes that a penalty applies to every row or column. Under `ulimit -d` of 2 GB, the full-size rail model is now refused with `--change-penalty`, although its peak is
below 450 MiB. Its plain submit took 2.0 to 3.3 s instead of 1.5 to 2.1 s, on cores that also ran tests.

**Limits.** The estimate leaves a quarter of the memory for the open tree and for cached models, and does not measure them. Coordinators with different memory refuse different requests.
[A later fix](smaller_coordinator_refuses_committed_request.md) covers both.

**Tests.** `test_request_exhausts_coordinator_memory.py`; all eight cases failed before.
