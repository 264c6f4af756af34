# A restored decomposition stayed idle

A decomposition that continued from its saved state could stay idle. With eight copies of a test on two cores, three were idle after 35 s.

A block tree does not store its list of unassigned leaves, and a new combiner did not rebuild it. So no block that had a tree got another task. An unloaded test ends before
the first state with a tree is saved, which hid that. Every loss of the combiner in a longer job had this effect, until the multipliers changed.

The first guess was the rating. The state is saved every 8 s, but bounds go to the job at once, so the new combiner had 143.89 where the job had 149.56 from the same
decomposition. It rated itself weaker, which leaves it 1% of the threads. That is fixed too: the job's bound at a takeover counts as its own. But a test of only that passed
without its fix, which led to the real cause.

Test: `new_combiner_continues_a_saved_block_tree`.
