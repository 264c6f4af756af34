# A repeated local solve ignored `--pool-size`

**Found by** the local tester.

**How it showed.** `pool` then said that the job was submitted without it.

**Cause.** The local resume built its own update, which had no such field. A restart began with an empty pool.

**Fix.** The change of a local resume is derived from the job's options, and includes the pool. A solve that has ended warns instead. A restart keeps the pool, and its options unless the command has others.

**Test.** `test_every_option_on_every_path.py`, which takes the options from the OpenAPI document, and so fails for a new one.

**Cost.** A field of the command, under cluster version 5.
