# A stopped `up` left `processes.json`

**Found by** the local tester as a lead.

**How it showed.** On a second start, the README's wait for that file ended at once, and the file had the ids of dead processes.

**Cause.** Only the next `up` removed it, which races with the script.

**Fix.** `up` removes it after it has stopped its nodes.

**Test.** The test of this name. **Cost.** A script that runs a node's `argv` after `up` has ended needs its own copy of the file.
