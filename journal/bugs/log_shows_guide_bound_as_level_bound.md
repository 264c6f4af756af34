# The log stated a guide's values as those of its level

**Found by** the planner tester.

**How it showed.** Lines `[violation]` had bounds up to 8.8e10 for a violation of 8,850.

**Cause.** A log line recorded its level, but not that a guide was running.

**Fix.** The scheduler prefixes the text of such a line, and logs the guide's start and end. The API prints `[violation, guide]` and leaves the value unconverted. A prefix needs no new stored field, so it also works during a rolling upgrade.

**Cost.** Lines that 0.3.0 stored have no prefix, and stay as they are.

**Test.** `test_log_shows_guide_bound_as_level_bound`.
