# An LP row with the prefix `#` or `//` stayed active

**Found by** a tester, as a lead.

**How it showed.** `#limit: x <= 4` and `//limit: x <= 4` constrained the model without a message. With a space after the prefix, both were errors.

**Cause.** Any word before a colon was a label.

**Fix.** Such a label is refused as ambiguous, unless the file has a solver's header comment, or a digit follows the `#`.

**Test.** `test_lp_row_with_comment_prefix_stays_active.py`.

**Cost.** In a file without such a header, a row that has such a name must be renamed.
