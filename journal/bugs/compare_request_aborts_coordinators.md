# One `compare` request aborted two coordinators

**Found by** the leads tester.

**How it showed.** `compare` of 100 jobs with `--limit 20000` and names of 200 bytes aborted the leader under `ulimit -d` of 1 GiB, and its retry the next one.

**Cause.** The request limited the number of listed variables, but not their bytes, and had no reservation. `pool` and the list of jobs had none either.

**Fix.** All three reserve what they add to their reply, from [the one budget](duals_request_aborts_coordinators.md). So a comparison with few changes succeeds with any `--limit`.

**Cost.** A reply above about a fifth of the coordinator's memory is refused as `too_large`.

**Test.** `test_compare_request_aborts_coordinators.py`.
