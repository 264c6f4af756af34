# The successor of a refuted job lost its objective levels

**Found by** the review tester.

**How it showed.** `resume` reported `optimal` with the objective 0 for a model in which every solution costs 5.

**Cause.** The successor's job was assembled by hand, for jobs of an earlier version, which have no levels. The ledger took the model of the first level as the whole job.

**Fix.** A successor is built by the function that a submit uses, from the stored metadata, and with the ledger's own function for a change of the options. It also inherits the hash of the submission, the pending starts and the pool.
The upgrade retires such a successor of 0.3.0 (`test_upgraded_successors.py`).

**Test.** `test_successors_of_refuted_jobs.py`, under this name.

**Cost.** None.

**The original script** no longer reaches its check. Its mock worker offers only protocol version 4, and [a cluster of version 5 refuses that](../decisions/ledger-rules.md#workers-of-030). With the version 5 in its greeting, it holds.
The test has the same steps on real processes, and also compares the model and the levels of both jobs.
