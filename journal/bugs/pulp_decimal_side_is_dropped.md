# PuLP 3 dropped a decimal side that was no integer

**Found by** the tester of the fix of `pulp_decimal_subtraction_turns_error_into_margin`.

**How it showed.** `12.35 x + 23938261401.58 <= 23938262587.18` had the maximum 95 instead of 96.

**Cause.** That fix took the decimal difference only if it was an integer.

**Fix.** It is also taken if both constants have at most 13 digits, which a computed one rarely has.

**Still open.** `x + 55240012.81 <= 55240096.8099999` admits 84, unlike in 6533434. Its constant has 15 digits, like the computed one that the earlier fix is about, so its margin is rounded as an error.

**Tests.** The test of this name, and `test_pulp_margin_of_large_constant_is_rounded`, which is expected to fail.
