# A model of 4 rows and 8 columns never left the root

**Found by** the answers tester. With a big-M of 1e6, the job had 0 nodes at any time limit.

**Cause.** The core search runs before the tree until it has spent a fixed amount of work. A step of one or two nodes was
estimated at less than 1, and the integer counter added 0.

**Fix.** A step costs at least 20 units, about what its cold start takes. A floor of 1 would end too, but each step replays a path
that grows by one decision, so 25,000 steps take quadratic time.

**Test.** `test_core_search_never_ends_on_small_model.py`. **Cost.** None measured.
