# `recover --restore` failed on a full disk

**Found by** the second operator tester, as a lead.

**How it showed.** On the directory of a replica whose disk had filled, it failed with "No space left on device". `--force` worked, and so did a start.

**Cause.** The request is a file with a few bytes, and only a starting replica opened the space reserve. The file of `--force` is empty.

**Fix.** Every write of `recover` draws from the reserve of a full disk. `--confirm-complete` also removes the temporary file of an earlier attempt, as the other two did.

**Limit.** A copy has no reserve, so its disk needs the space for a start.

**Cost.** None. **Test.** The test of this name.
