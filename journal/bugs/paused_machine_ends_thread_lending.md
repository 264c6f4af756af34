# A few pauses of their machine ended the lending of threads

**Found by** the stress tester. After five common pauses of 5 s, six workers searched alone for the rest of the run.

**Cause.** A lender that had been paused itself took the borrower for silent. Each timeout or refused connection used up one of three socket names, and after the last the process never tried again.

**Fix.** The timeout is eight heartbeat intervals, each awaited separately, so a pause counts as one. The names form a cycle. A process that has failed on all of them searches alone and tries again
every 5 s, as a late process, so the usual restart joins it to the others. The first refused connection is repeated.

**Test.** The test of this name. **Cost.** None measured.
