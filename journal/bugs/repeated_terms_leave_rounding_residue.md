# Sums in a model file were binary

Covers `repeated_terms_leave_rounding_residue` and the readers' part of `range_rounding_cuts_off_integer_optimum`. The files tester found both.

**Symptom.** `0.1 x + 0.2 x - 0.3 x` left the coefficient 5.6e-17, and the solver used it with `x` = 1.8e16. An `L` row with `RHS` 4.4 and
`RANGES` 2.4 had the lower side 2.0000000000000004, which excludes 2 in an integer row. `convert` made the same error when it wrote a range.

**Cause.** The readers and the MPS writer added and subtracted the rounded binary numbers.

**Fix.** `DecimalSum` adds the shortest decimal of each term with `bigdecimal`, and rounds once. Single terms and sums of integers skip the library.
The writer tries both sides and the neighbors of the width until the reader's own sum returns the other side. A summed coefficient is tested against the limit of 1e20.

**Wrong guess.** Decimal arithmetic alone is not right. A writer that subtracts in binary and prints 17 digits states the range from 2 to 4.4 as
2.4000000000000004, and the decimal difference is 1.9999999999999996. So the binary sum is taken if it has fewer digits and is within the rounding
error of the terms that have over 15 digits.

**Cost.** Reading `generate rail --variables 400000` in the dev profile, three alternating runs on a loaded machine, together with the other changes to the
readers: LP 1.3 to 1.6 s before and 1.7 to 2.0 s after; MPS 0.7 to 1.2 s before and 0.7 to 0.8 s after. Of 542 public files, this changes the output of `convert` for two, in the last digits of their ranges.

**Tests.** `ranges_and_constants_are_added_as_decimals` and `repeated_terms_are_added_as_decimals` in `crates/shared/model/tests/dialects.rs`, `conversion.rs`
beside it, and the regression tests of both names.
