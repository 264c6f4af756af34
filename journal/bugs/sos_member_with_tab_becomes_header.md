# sos_member_with_tab_becomes_header

**Found by** the tester of the file fixes. The fix of `sos_line_misread_as_header_or_member` had caused it.

**How it showed.** In a set named `s1`, the member line `s1 y 2` was indented with a tab. It was read as the header of a new set `y`, and the optimum was -5 instead of -3.

**Cause.** A tab counted as one blank, and the indentation alone decided, although the line named an earlier set and a column.

**Fix.** A tab advances to the next multiple of 8. A line that is a valid member of an earlier set, but is indented as a header, is refused as ambiguous.

**Test.** The test of this name. **Cost.** None.
