# `start=result.values` was a partial start

**Found by** the clients tester, as a lead, and the history tester (`result_values_start_loses_zeros`). One of 300 solves from such a start ended 0.4% worse than that start.

**How it showed.** With `change_penalty=100`, a variable that was 0 in the last plan could become 1 without a charge. The solution file of that plan
kept it at 0. The start also needed a repair, so a job that stopped early could end without it.

**Cause.** `result.values` lists only nonzero variables, and a mapping leaves the others undecided.

**Fix.** `result.values` is a subclass of `dict` that is written with `=obj=`, like the solution file. That also holds in both plugins, after `copy` and
after pickling. `fix` leaves omitted variables free, as it does for the file. A program that removes entries to get a partial start still gets one.

**Not chosen.** Listing the zeros would break programs that iterate over the selected variables.

**Tests.** `test_result_values_start_loses_zeros.py`, `test_returned_values_are_a_complete_reference` and `test_zeros_of_returned_values_are_part_of_the_reference`.

`test_returned_values_match_by_name` relied on an uncharged zero to show that an added entry counts. It now adds a 1 instead of a 0.

**Cost.** None. A copy through `dict` or JSON is an ordinary mapping.
