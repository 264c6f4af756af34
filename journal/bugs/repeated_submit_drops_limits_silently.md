# A repeated submit ignored options without a warning

**Found by** the planner tester.

**How it showed.** `--stall-time`, `--max-threads` and `--priority` had no effect and no warning.

**Cause.** The comparison listed the three options of 0.2.0.

**Fix.** It compares all fields of the options, and the warning names those that differ.

**Test.** `test_every_option_on_every_path.py`, which takes the options from the OpenAPI document, and so fails for a new one.

**Cost.** None.
