# A restored decomposition lost to its own bound

A decomposition that continued from its saved state could stay idle for good. With eight copies of a test on two cores, three were still idle after 35 s.

The state is saved every 8 s, but bounds go to the job at once. A new combiner thus had 143.89 where the job had 149.56, both from the same decomposition. It rated itself
weaker than the job's bound, and with that rating it runs no block trees, so it never caught up. Every loss of the combiner could do that.

The job's bound at a takeover now counts as the combiner's own, if the saved state had raised the bound.

Test: `combiner_continues_from_a_state_that_is_behind_its_own_bound`.
