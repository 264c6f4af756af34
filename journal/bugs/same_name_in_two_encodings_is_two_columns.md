# One name in two encodings was two columns

Found by the files tester.

**Symptom.** A row in UTF-8, appended to a file in ISO-8859-1, constrained a second column named `Zürich`: 10 instead of 3.

**Cause.** Names were compared as bytes, and each was decoded on its own.

**Fix.** The first name outside ASCII sets the encoding of the file, and a name in the other one is refused. Two names with the same composed form (NFC) are refused too.
Comments of a model may have any encoding.

**Rejected.** Decoding the whole file as ISO-8859-1 when it is not valid UTF-8 gives `Zürich` and `ZÃ¼rich`, which is the same wrong answer.

**Cost.** A file that mixes the encodings in unrelated names was read correctly before, and is now refused.

**Test.** `one_name_has_one_encoding` in `crates/shared/model/tests/dialects.rs`, and the regression test of this name.
