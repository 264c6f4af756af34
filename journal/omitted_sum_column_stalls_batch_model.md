# An omitted sum column stalls a batch model (open)

**Found by** the modelling tester.

**How it showed.** A model of 2 rows and 8 unbounded integers keeps a gap of 78% after 7e7 nodes. It took 7 nodes at ab15947, and stalls at 6533434 too.
3 of 61 generated models do.

**Cause** (from the code, not bisected). The fix of `cutoff_quarantines_unbounded_integer_model` omits a sum column if a continuous column absorbs the sum
and all its terms have a cost (`is_needed` in `sum_columns.rs`). The search is then finite, but each term ranges over about 2,000 values.

**Fix.** None was tried. That fix stays, because its bug made a job fail that 6533434 solves. The tester suggests keeping the sum where the absorbing
columns have a cost.

**Test.** `test_omitted_sum_column_stalls_batch_model`, expected to fail.
