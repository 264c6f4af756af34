# A memory test counted the peak of pytest

**Found by** CI, in which `test_sos_name_multiplies_memory` failed once.

**Cause.** The test was wrong. A child's `ru_maxrss` includes the peak of its parent, and that pytest worker had reached the limit of 200 MiB in earlier tests.
The same command measures 13 MiB, and 313 MiB after its parent has allocated and freed 300 MiB.

**Fix.** A new interpreter starts and measures the command. The input and the limit are the same.

**Test.** `test_sos_name_multiplies_memory`.
