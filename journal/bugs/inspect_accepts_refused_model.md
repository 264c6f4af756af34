# `inspect` accepted a file that `solve` refuses

**Found by** the local tester as a lead. It showed with an integer variable that a row keeps above 2^53.

**Cause.** That check was private to the submit. `inspect` also reformulated the model without its objective levels.

**Fix.** Both call the check, and `inspect` passes the levels.

**Test.** The test of this name. **Cost.** None known.
