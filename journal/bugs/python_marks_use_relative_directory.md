# The Python client kept commit marks below the working directory

**Found by** the clients tester as a lead.

**How it showed.** Without a home directory, it created a directory named `~`. With a relative `XDG_STATE_HOME`, it did not share its marks with the command line, or with a script in another directory, so those could miss a rollback.

**Cause.** It took either path as it was, whereas the XDG specification and the command line ignore a relative one.

**Fix.** It uses the first absolute path, and otherwise keeps the marks in memory.

**Test.** The test of this name. **Cost.** None.
