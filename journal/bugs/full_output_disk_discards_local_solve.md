# `solve > FILE` on a full disk deleted the finished solve

**Found by** the operator tester.

**How it showed.** The result was written nowhere, and the temporary directory was gone. After a failed write of `--solution`, `--quiet` hid the directory's name.

**Cause.** The directory became removable before the result was printed, and only a failure of the replica carried the hint.

**Fix.** It becomes removable after the result is printed. An error of the search or of the output syncs the directory, and names it. The repeated command prints the stored result.

**Tests.** Both tests in the file of this name.
