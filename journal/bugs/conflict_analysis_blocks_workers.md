# One conflict analysis blocked a thread for minutes

**Found by** the tester of proofs.

**How it showed.** A model of 146 columns stopped all workers after 4 s, and their threads outlived the job.

**Cause.** A cycle of rows with unequal weights moves wide bounds in steps of 1, up to a million entries. The analysis found each entry by a linear
walk through the entries of its variable.

**Fix.** Each entry has a jump pointer (a skew-binary list), so the search is logarithmic. `run_search` also returns within a propagation or a chain
of conflicts once it is 10 million units beyond its limit, and continues there.

**Not chosen.** Retiring a searcher with a long history, which loses the method on models with wide times. A vector of entries for each view costs 48
bytes a variable in each searcher.

**Cost.** A trail entry has 36 bytes instead of 28.

**Tests.** `test_conflict_analysis_blocks_workers`, and `search_of_a_long_history_takes_logarithmic_steps`, which counts the steps.
