# An error after a submit names no job

**Found by** the second history tester, as a lead.

**How it showed.** `submit > /dev/full` printed "cannot write to stdout", and `solve --cluster --quiet` printed `unauthorized` once its token was revoked. Both jobs went on, and the user had no id.

**Cause.** The id was only part of the result and of the progress.

**Fix.** Every error after the submit ends with "the model was submitted as job N": in `submit`, `solve --cluster`, a `resume` that starts a successor, and Python's `solve` and plugins. No cost.

**Test.** The tests of this name.
