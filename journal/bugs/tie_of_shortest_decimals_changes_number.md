# A number with two shortest decimals was read as the other one

**Found by** the fuzzer of rounded, long and large numbers, in 1 of 40,000 seeds (12201649).

**How it showed.** With an objective constant of -1935524019626168.2 that the terms cancel, the optimum was 9989.976 instead of 9990.076.

**Cause.** A number stands for the shortest decimal with its binary64 value. That value ends in .25 here, so .2 and .3 are equally short and
equally near. Python, which writes most model files, and the oracle take the even digit. Rust's formatter takes the larger magnitude. Only numbers of 16 or 17 digits have such ties.

**Fix.** `Decimal::from_shortest`, the only such conversion, uses `ryu`, which takes the even digit. The guarantees state the rule.
A file that has the odd digit now differs from its model by the same amount, as does any other number beyond the precision of binary64.

**Tests.** `tie_of_shortest_decimals_changes_number` and `shortest_decimal_is_even_in_a_tie_and_has_no_trailing_zero`. **Cost.** None.
