# A compressed stream that zero bytes had overwritten was skipped

**Found by** the files tester as a lead, and reproduced by its fixer.

**How it showed.** A `--fix` file of three gzip, bzip2 or xz streams had its second stream overwritten with zero bytes. The job ignored those fixings, and was `optimal` at 301 instead of 321.
A model would lose rows in the same way.

**Cause.** The [fix for padded files](padded_compressed_file_refused.md) skipped zero bytes after every stream. Its test expected that between two streams too, as something that `gzip -d` and `bzip2 -d` read.
They do not: both stop there with "trailing garbage". The xz format allows such padding, so its library has always skipped it.

**Fix.** In all three formats, zero bytes may only end the file. Before further data they are an error that states their count. The earlier test now has its three zero bytes after the last stream.

**Limit.** A file whose last streams are zeroed equals a padded file without them, just as one that is truncated between two streams is a valid file. A model then lacks its end keyword, but a solution file has none.

**Cost.** Padded xz files that were concatenated are refused, since they cannot be told from a damaged one.

**Test.** `test_zeroed_stream_is_skipped`.
