# A worker whose threads did not stop went on as healthy

**Found by** the shapes tester, as the effect of several loops that polled no stop. Their threads kept cores and memory after the job's end, and later jobs ran beside them.

**Cause.** Dropping a search only sets a flag, and nothing watched the threads afterwards.

**Fix.** The worker watches the threads of each dropped search, presolve, repetition and guest evaluation. If one still runs after 30 checks, one a second, it logs an error,
commits its frontier as at a shutdown, and executes itself again. Checks are counted, so a pause of the process does not count.

**Rejected.** Excluding the worker, or offering fewer threads: neither frees the core or the memory. Watching the references to the `Job`: one leaked reference would restart the worker after every job.

**Test.** The test of this name holds a search thread with ptrace. **Cost.** A step that needs over 30 s to see its stop now costs the next job the uncommitted state of that worker.
