# The successor of a refuted job got allowances a second time

**Found by** the review tester.

**How it showed.** With `--feasibility-tolerance 0`, the successor returned a plan of cost 20 that the literal model excludes.

**Cause.** `resume` always converted the stored model to the canonical one, with the default allowances. Only a model of storage formats 2 to 4 needs that.

**Fix.** The successor of any other job has the same model blob, and keeps the solution as it is.
The upgrade retires such a successor of 0.3.0 (`test_upgraded_successors.py`).

**Test.** `test_successors_of_refuted_jobs.py`, under this name.

**Cost.** None.

**The original script** no longer reaches its check. Its mock worker offers only protocol version 4, and [a cluster of version 5 refuses that](../decisions/ledger-rules.md#workers-of-030). With the version 5 in its greeting, it holds.
The test has the same steps on real processes. Its optimum of 100 needs the reserve, which is what the script checks, and it also compares the models of both jobs.
