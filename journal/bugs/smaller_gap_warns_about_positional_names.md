# A restart for a smaller gap warned about positional names

**Found by** the clients tester.

**How it showed.** A repeated `solve` with a smaller `--gap` and no `--start` warned that the names of the start "may denote other variables in this model".

**Cause.** The new job takes the stored solution as a start, with the warnings for a solution of another model.

**Fix.** A restart that keeps the stored solution omits that warning for it. A start file that differs from that solution still gets it.

**Limit.** The replacement of an earlier version's job through `replace_job` is unchanged.

**Test.** The test of this name.
