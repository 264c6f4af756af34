# A report mixed two solutions

**Found by** the operator tester.

**How it showed.** The report of an improving job had the objective and the plan of one solution, and the table of changes of a later one: 15 of 521 reports.

**Cause.** The report read the job twice.

**Fix.** `get_report_parts` builds all parts from one read.

**Test.** `test_report_mixes_two_solutions.py`. **Cost.** None.
