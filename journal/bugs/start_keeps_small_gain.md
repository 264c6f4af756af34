# A start kept a gain of up to one optimality tolerance

**Found by** the promises tester.

**How it showed.** A start that violated a row by 9e-10, at a cost of 1e6, was accepted as given. Its objective was 0.9 optimality tolerances below the optimum,
where the docs allow a tenth.

**Cause.** `check_start_accuracy` used the corrected solution only if the gain exceeded the whole tolerance.

**Fix.** It uses `get_negligible_gain`, as the search does.

**Test.** `gain_above_a_tenth_of_the_optimality_tolerance_is_removed`.

**Cost.** Such a start is `repaired` instead of `accepted`. The own solutions of 925 random rounded models were still accepted, with and without a cutoff at their objective.
