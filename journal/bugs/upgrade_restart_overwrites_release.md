# The upgrade's restart of a job overwrites what its release has reported

**Found by** reading the code.

**How it showed.** The upgrade retired a job of 0.3.0, which released a job with `--after` and `--start-job`. With 100,000 rows, that job lost its warning about the missing start in 4 of 4 runs; with 10,000, in none.

**Cause.** The release and the restart each replace the job's metadata with a changed copy of what they have read.

**Fix.** The release reads the job as a request does, which commits its upgrade first. It replaces the metadata only of a job that has the present rules.

**Cost.** One confirmed read for each release. **Test.** The test of this name.
