# Threads that shared a plugin's solver got each other's results

**Found by** the history tester.

**How it showed.** 8 threads solved 120 scenarios with one `Shunter` object. 6 to 16 of them got the values and the status of another, in PuLP and in Pyomo.

**Cause.** A solve stored its result in `self.result`, removed its temporary directory, and read the attribute back.

**Fix.** A solve keeps its result in a local variable, and only writes the attribute.

**Cost.** None.

**Test.** `test_shared_pulp_solver_mixes_results.py`, in which a second solve runs between those two steps.
