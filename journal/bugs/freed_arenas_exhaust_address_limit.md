# Under `ulimit -d`, a coordinator could not allocate a reply that fits

**Found by** the test suite. `test_solution_of_the_largest_accepted_model_is_returned` got `too_large` for a reply of 40 MiB in about a quarter of its runs, and in 2 of 32 with commit `7f6a5a2b`.

**Cause.** mimalloc takes large blocks from arenas, which it never unmaps. Their free space still counts for the limit, and a block that fits into none of the gaps needs a further arena.

**Fix.** Under an address limit, a block of over 8 MiB gets a mapping of its own, which ends with it.

**Cost.** Under such a limit, each of those blocks is faulted in anew. Not measured.

**Test.** That one, which is unchanged.
