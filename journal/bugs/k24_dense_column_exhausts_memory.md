# A dense column exhausted the memory of a worker

**Found by** the tester of known bugs.

**How it showed.** A minimax model of 31 columns and 19,000 rows took over 1.6 GB under a limit of 400 MiB.

**Cause.** The breadth-first search of the connected neighbourhood marked a row when it left the queue, and no column. Each row queued all rows of its
dense column again.

**Fix.** A row is marked when it is queued, and each column is expanded once. The peak of the original script is 267 MiB.

**Cost.** None. The order of the rows and the random draws are unchanged.

**Tests.** `test_k24_dense_column_exhausts_memory`.
