# A new combiner took the block bound for weak

**Found by** a developer, because `test_block_bound_is_confirmed` took from 8 to 240 s. Its linked job usually ends in 2 to 18 s. One run had no block
bound after 60 s.

**Cause.** The bound of the first sample of blocks is extrapolated from LP values. A small problem solves its own LP for them, because beside a fast tree the
first-order root may wait long for a thread. The published state lacks those values. After a change of the combiner during the sample, the estimate was
infinite, and the decomposition limited itself to 1% of the time. That run's log fits this cause, but does not show the roles.

**Fix.** Such a combiner solves the LP again.

**Not changed.** A kind of task with a small share first has to earn credit. With 0.15 of 2 threads, the first task of the decomposition started after 12 s.
That explains the usual range. The tree runs meanwhile, and the wait ends.

**Test.** `new_combiner_passes_its_sample_without_a_first_order_root`. **Cost.** One short first-order solve. Not measured.
