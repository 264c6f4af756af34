# A start in xz bypassed the memory limit of a request

**Found by** the review tester.

**How it showed.** It aborted a coordinator that refuses the same file in gzip as `too_large`.

**Cause.** The estimate had its own decoder, which knew only gzip.

**Fix.** It uses the decoder of the readers. It also covers every uploaded file other than the model, so a decomposition too.

**Cost.** The estimate for a decomposition is that of a start, which is above its need.

**Test.** `test_xz_start_exhausts_coordinator_memory`.
