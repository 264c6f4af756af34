# A job's name forges rows of `shunter jobs`

**Found by** the history tester, with a line break in `--name`.

**Cause.** Control characters were escaped in the whole table, which had to keep its line breaks.

**Fix.** Every table escapes each cell. Refusing such names would have missed stored jobs, and the names of models and machines.

**Test.** `test_job_name_forges_rows_of_job_list.py`. **Cost.** None.
