# A model that does not fit `ulimit -v` aborts the process (open)

**Found by** the fix of [address limits](search_aborts_under_address_limit.md). Under 500 MB of address space, `solve --json` of a rail model with 200,000 variables ends with SIGABRT and prints no JSON.

**Cause.** The default memory limit never refuses presolve or one thread, and a failed allocation aborts.

**Test.** `test_large_model_aborts_under_address_limit`, which is expected to fail.
