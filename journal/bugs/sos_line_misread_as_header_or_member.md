# A line of the MPS section `SOS` was a member if it could be one, and otherwise a header

Found by the files tester.

**Symptom.** With a column `S1`, the header ` S1 2` became a member, and two sets merged. In a set named `s1`, a member with a typing error opened a new set.

**Cause.** The reader tried one reading and fell back to the other on any error.

**Fix.** The indentation of the earlier headers and members decides first. In a file that indents both alike, a line whose first field names a set is a
member, and a line with two valid readings is refused. An error in the chosen reading is reported. The writer gives a set a name that is no number.

**Failed attempts.** Writing ` S1 SOS NAME 1` makes Xpress 9.9 refuse the file. SCIP and Xpress take a member named `S1` for a header whatever its
indentation (-5 instead of -4), so the writer renames such a column to `S1_`. The fallback to the fixed format at first turned the bad member ` s1 c 2` into a header named `c 2`.

**Tests.** `set_headers_are_told_from_members` in `crates/shared/model/tests/dialects.rs`, `conversion.rs` beside it, and the regression test of this name.
