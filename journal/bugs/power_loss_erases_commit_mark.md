# A client's power loss erases its commit mark

**Found by** reading the limits in `commit-marks.md` (K14). A power loss can hit the client together with the coordinators.

**Cause.** The Rust client renamed a file that it had not synced, which can leave an empty one. Python did not sync the directory.

**Fix.** Both sync the file, its directory, and the parents that they have created, before they remove the previous mark or return the reply.

**Test.** `test_power_loss_erases_commit_mark.py` checks the order of the system calls. No real power loss was run.
**Cost.** Two `fsync` calls in the user's state directory for each reply with a new mark.
