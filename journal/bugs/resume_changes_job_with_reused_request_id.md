# `resume` of a retired job changed an unrelated job

**Found by** the leads tester.

**How it showed.** After the successor was deleted and a new job had reused the request id, `resume --gap 0.5` changed the new job.

**Cause.** The successor was whichever job had the request id.

**Fix.** A retired job stores the id of its successor. If that is deleted, `resume` starts another one, which takes the request id only if it is free. A successor that 0.3.0 has created is recognized by the warning that names its predecessor.

**Test.** `test_successors_of_refuted_jobs.py`, under this name.

**Cost.** A stored field, under cluster version 5.
