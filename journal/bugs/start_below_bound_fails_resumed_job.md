# A start below the bound failed a job whose worker had just started

Found by the proofs tester. A start that needed the tolerance to beat the committed bound made the job fail 30 times in a row, and
again after each `resume`.

A pool compared solutions only with its own bounds, and a new pool has none. It accepted the start, the leader refused it, and the
worker discarded its search, reconnected and got the same start again.

The job's description now has the committed bound, and the pool refuses such a point itself. If the bound has risen since, the leader
still refuses it once, and the next pool has the new bound.

The original case took its bound from `block_bound_passes_rounded_point`, so with that fix its start is simply accepted. Four attempts to
make a real bound pass a point that `check` accepts, with violations of 9e-7 in a cycle of rows, all left the bound below that point.
So `new_pool_refuses_a_start_that_needs_the_tolerance_to_beat_the_committed_bound` in `crates/solver/search/tests/pool.rs` gives the
pool its bound directly.
