# The successor of a refuted job lost its objective levels

**Found by** the review tester.

**How it showed.** `resume` reported `optimal` with the objective 0 for a model in which every solution costs 5.

**Cause.** The successor's job was assembled by hand, for jobs of an earlier version, which have no levels. The ledger took the model of the first level as the whole job.

**Fix.** A successor is built by the function that a submit uses, from the stored metadata, and with the ledger's own function for a change of the options. It also inherits the hash of the submission, the pending starts and the pool.
The upgrade retires such a successor of 0.3.0 (`test_upgraded_successors.py`).

**Test.** `test_successors_of_refuted_jobs.py`, under this name.

**Cost.** None.
