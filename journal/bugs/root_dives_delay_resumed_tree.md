# The root's dives delayed the tree of a resumed job

**Found by** the tester of the core, as a lead: after a resume on 2 threads, a model of 175,000 rows processed no node for 335 s, with both threads in dives. That model was not kept.

**How it showed.** A band of 40,000 knapsack rows, resumed on 2 threads, had no node for about 160 s. Heuristics took 120 s of that, and one dive 73 s.

**Cause.** A pool of one or two threads runs at least two heuristics before its cuts, and two after them. A dive may take five times the pivots of the root.
Each process repeated them, although the job had had a root and had a solution. The dives do poll for a stop, and lend their thread to the tasks outside the tree.

**Fix.** From 20,000 rows on, such a job runs no heuristic before its tree. They get their usual share of the tree's work afterwards. The same resume has its first node after 52 s.

**Not changed.** A process still solves the cuts of its root before its first node, which took 42 s here. Once a basis is published, a resumed job starts no window tree meanwhile:
the ledger does not record which engine grew the tree, and the switch from the window tree discards it. The bound and the solution improve during that time.
Without a published basis, the window tree continued after each of three resumes, at 125,000 to 216,000 rows.

**Test.** `no_heuristic_precedes_the_existing_tree_of_a_large_job_with_a_solution`.

**Cost.** A worker of one or two threads that joins such a job dives later.
