# A forbidden `--replace` held back the solutions of another user

**Found by** the history and operator testers as a lead. A forbidden submit of 400,000 variables delayed the owner's `update --start` by 1.6 s, and a submitter could repeat that at will.

**Cause.** The leader took the job's solution lock for the whole preparation, and only the ledger checked the owner, afterwards.

**Fix.** The leader takes the lock only if the author may cancel that job. The ledger still decides, and records the refusal.

**Test.** `forbidden_replacement_does_not_take_the_solution_lock`. A first test on real processes needed a slow check of a start, which now takes under a second. **Cost.** None.
