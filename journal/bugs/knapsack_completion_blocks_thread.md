# A knapsack submitted 100,000 solutions in one step

**Found by** the tester of model shapes.

**How it showed.** A strongly correlated knapsack had no bound for 95 s, and kept its core after the job.

**Cause.** `complete_states` submitted each improving flip, and in this class each improves on the last. A submission takes a pass over all items.

**Fix.** It submits only the best flip. The bound of the relaxation is published before the dynamic program. The model is solved in about 2 s.

**Cost.** One more sort of the items.

**Tests.** `test_knapsack_completion_blocks_thread`.
