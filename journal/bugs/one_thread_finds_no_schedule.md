# One thread found no schedule of a weekly model

**Cause.** A job on one thread ran no tasks below 20,000 rows. **Fix.** [Tasks on one thread](../decisions/one-thread-tasks.md).
