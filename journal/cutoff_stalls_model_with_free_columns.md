# A cutoff stalls a model with free columns

**Found by** the developer of the request fixes, in 1 of 800 random models. A regression.

**How it shows.** A model of 40 columns ends in 0.03 s. With a cutoff 13 above its optimum of 2.5e8, it finds that optimum, but
has not ended after 15 s. The bound stays about 500 below it after a restart of the root.

**Still open.** The cause is not traced, and no fix has been tried.

**Test.** `test_cutoff_stalls_model_with_free_columns.py`.
