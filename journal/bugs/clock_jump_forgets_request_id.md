# A jump of the leader's clock forgets request ids

**Found by** the history tester. After 10,000 writes, one more with a clock 8 days ahead let a repeated `cancel` stop a resumed job.

**Cause.** The age of a result was the difference of two wall-clock times.

**Fix.** From cluster version 5 on, each result adds at most 6 hours to the age of the earlier ones, and a result is kept to an age of 10 days. So the 7 days hold
through 12 jumps of any size. Using the highest time so far would tolerate any number, but one jump far ahead would stop all expiry for good.

**Test.** `clock_jumps_do_not_end_the_retention_of_a_result` in `crates/cluster/ledger/tests/integration/requests.rs`.
**Cost.** Above 10,000 results, the ledger keeps those of 10 days instead of 7, or of 40 days if there is only one burst of writes a day.
