# A reversed LP inequality absorbed the next row

**Found by** the clients tester.

**How it showed.** The unlabelled lines `5 >= a` and `- b >= -3` were read as the range `5 >= a - b >= -3`.

**Cause.** The text has both readings, and the reader took one without a message.

**Fix.** It is refused as ambiguous. A label, a solver's header comment, or a continuation with `+` decides for the range, as before.

**Test.** `test_lp_reversed_row_absorbs_next_row.py`.
