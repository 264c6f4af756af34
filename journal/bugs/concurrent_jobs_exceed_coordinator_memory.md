# Jobs that start together end the coordinator

**Found by** following the lead that the blobs of workers are outside the memory budget.

**How it showed.** A coordinator that counts 256 MiB admitted twelve models of 29 MB. When twelve workers joined, it stopped with "storage failure: out of memory". The next leader would get the same workers and jobs.

**Cause.** Only the memory of HTTP requests followed the coordinator's limit.

- To learn whether a blob is small enough for a message, the leader read all of it, once for each job.
- Any number of downloads, uploads and trivial solutions ran at once.
- The caches held 4 blobs, 6 served blobs and 512 MiB of problems, whatever the limit.

**Fix.** The blob store knows each size. The transfers share a quarter of the limit, and the downloads of one blob count once. The trivial solutions share another quarter.
Each cache keeps a sixteenth beside its latest entry. A transfer that has waited 8 s is closed, since its worker gives up after 10 s and repeats it.

**Not in a budget.** The model that a status decodes, and, until [a later fix](concurrent_solutions_exceed_coordinator_memory.md), the problem that verifies a solution. One and two of them are decoded at a time. With three replicas of 256 MiB, ten jobs of the largest admitted size
(2.8 million nonzeros), ten workers and ten waiting clients, the leader peaked at 313 MiB under a `ulimit -d` of 512 MiB. Twelve jobs with a change penalty, whose status needs the model, peaked at 243 MiB.

**Cost.** A small coordinator reads its blobs again more often, and its transfers wait for each other.

**Test.** The test of this name.
