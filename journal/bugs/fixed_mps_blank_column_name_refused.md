# Fixed MPS with a blank column name was refused

Found by the files tester.

**Symptom.** A `COLUMNS` line with a blank name, which repeats the previous one, gave an error about another field. Sequence numbers in positions 73 to 80 were
refused on section headers, and a number that passed position 72 was cut.

**Cause.** The fixed splitter removed empty fields, and ignored everything after position 72.

**Fix.** A blank second field in `COLUMNS` is the previous column. Only a sequence number or a comment may follow position 72.

**Test.** `fixed_mps_may_have_blank_names_and_sequence_numbers` in `crates/shared/model/tests/dialects.rs`, and the regression test of this name.
