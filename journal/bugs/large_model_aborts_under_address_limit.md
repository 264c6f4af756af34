# A model that did not fit `ulimit -v` aborted the process

**Found by** the fix of [address limits](search_aborts_under_address_limit.md). Under 500 MB of address space, `solve --json` of a rail model with 200,000 variables ends with SIGABRT and prints no JSON.

**Cause.** The default memory limit never refuses presolve or one thread, and a failed allocation aborts.

**Fix.** The allocator records a failure, and the handler of SIGABRT then writes an error that was prepared earlier, and exits with 1. A worker [restarts itself](one_search_thread_exceeds_memory_limit.md) instead,
and continues with fewer threads or reports a shortage. `solve` of a rail model with 100,000 variables printed one JSON object under each of eight limits from 100 to 600 MB, on 1 and 4 threads.

**Rejected.** An exit in the allocator itself: the parsers and the API handle a failed allocation, and name the file and the line. An estimate before presolve: it covers neither the search nor the parser.

**Cost.** None measured. Such a `solve` leaves its temporary directory. A coordinator exits with that error.

**Tests.** The test of this name, and `test_large_model_aborts_worker_under_address_limit`.
