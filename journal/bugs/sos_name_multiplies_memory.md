# Missing limits of the model readers

Covers `sos_name_multiplies_memory`, found by the guards tester, and `line_limit_not_enforced`, found by the files tester.

**Symptom.** A set with a name of 100,000 bytes and 5,000 members took 1 GB. A line of 400 MiB was read, although the limit is 256 MiB.

**Cause.** Names had no limit, and the linear form repeats a set's name in each added row and column. The line limit was tested only before the buffer doubled.

**Fix.** A name has at most 4,096 bytes, and the linear form repeats only the first 100 characters of a set's name. The length of each line is tested, and the buffer stops at the limit.
The arrays that grow with the file use `try_reserve`, so that a file which exhausts an address-space limit before it reaches the row limit is refused instead of aborting the process:
40 million rows under a cap of 1 GB gave an abort before, and now give exit code 2. The arrays that are built after the last line can still abort, and a kill by the kernel cannot be caught.

**Tests.** `names_have_a_limit` and `line_limit_is_exact` in `crates/shared/model/tests/limits.rs`, and the regression tests of both names.
