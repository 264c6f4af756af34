# A solve without `--data-dir` deleted its pool without a warning

**Found by** the clients tester as a lead.

**Cause.** The pool is in the temporary directory, which a finished solve removes, as documented. Only `--audit` had a warning for that.

**Fix.** `--pool-size` has one too, before the search. A refusal would break commands that work with 0.3.0.

**Test.** The test of this name. **Cost.** None.
