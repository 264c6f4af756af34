# Workers that lived less than 90 s never searched a large job

**Found by** a developer, from the code. Workers with a lifetime of 40 s committed no node of a covering model with 23,000 rows in 240 s.

**Cause.** While the root leaf was open, the window tree waited until its process had searched for 90 s. The same age decided how slow the nodes of a simplex
tree may be, and when the simplex root stops waiting for cuts. Restarts reset all three.

**Fix.** The leader sends the job's running time from the ledger, and those three decisions use it. Retries still follow the age of the process, so a
restart can only bring them forward.

**Test.** The test of this name.

**Cost.** The running time includes presolve, so a window tree starts earlier by that time. Not measured.
