# A header comment changed a bound without a message

Known from the documentation; a tester wrote the script.

**Symptom.** `x <= 4` gave -16 under OR-Tools' header comment and 2 under another comment.

**Cause.** OR-Tools omits an infinite lower bound, where other writers omit 0. The reader followed the header, silently.

**Fix.** The file is still read as OR-Tools means it, and the result names the columns whose bound depends on the comment. The same holds for the threshold 1 of
Xpress's semicontinuous columns. A warning now lists up to 10 names instead of one.

**Rejected.** A refusal would stop every unchanged OR-Tools file with such a column, although its meaning is certain.

**Test.** `columns_whose_bound_depends_on_the_header_are_named` in `crates/shared/model/tests/dialects.rs`, and the regression test of this name.
