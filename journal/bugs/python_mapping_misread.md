# Python mappings that the solution reader misread

**Found by** the connector tester, as two leads.

**How it showed.** The empty `result.values` of an all-zero solution was refused as `start` or `fix`. A PuLP variable named `=obj=` lost its
fixing without a message if it was the first of the mapping.

**Cause.** The client sends a mapping as `NAME VALUE` lines. The reader refuses an empty file, and takes a first line `=obj= 3` for the objective.

**Fix.** These mappings start with Gurobi's objective comment. Other mappings keep their bytes, so that a repeated request still matches.
With `change_penalty`, an empty start is still refused, because it decides no variable.

**Test.** `test_python_mapping_misread.py`. **Cost.** None.
