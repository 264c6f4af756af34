# The report of a scenario compared with an intermediate plan

**Found by** the planner tester.

**How it showed.** A scenario whose plan equalled the final one of its base job was reported with 1,817 changes.

**Cause.** The metadata of a job names the start that its report, `start.match` and `warnings` describe. The submit set it, and the release added a later start without changing it.

**Fix.** The release replaces the metadata in the same log entry as the start.

**Test.** `test_scenarios_keep_their_starts.py`, under this name.

**Cost.** A new command, under cluster version 5.
