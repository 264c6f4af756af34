# The files of pzstd were taken for text

**Found by** the review tester.

**How it showed.** Each gave an error about an MPS section header.

**Cause.** They begin with a skippable frame, and only the magic number of a data frame selected the decoder.

**Fix.** The 16 magic numbers of skippable frames select it too.

**Cost.** None.

**Test.** `test_pzstd_file_is_not_read`.
