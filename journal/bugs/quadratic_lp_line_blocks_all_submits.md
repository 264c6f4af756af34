# A small LP file kept a parser busy for minutes

Found by the guards tester.

**Symptom.** Four abandoned uploads of 20 KB held all upload permits, and no later submit got a reply.

**Cause.** For each number, the lexer trimmed the end of its line, which had 20 million blanks. Under a solver's header comment, it scanned a whole word for each sign in it.

**Fix.** The lexer looks only at the next byte that is not blank, scans a word for a name at most 8 times, and tests a word for hyphens once.
The parse of an upload also fails at its next read once the client has left; the blocking task used to run on.

**Test.** `long_lines_are_read_in_one_pass` in `crates/shared/model/tests/limits.rs`, and the two regression tests of this name.
