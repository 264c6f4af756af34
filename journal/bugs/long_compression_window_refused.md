# A long compression window gave a misleading error

**Found by** the files tester.

**How it showed.** `zstd --long=31` and a large xz dictionary gave the libraries' messages about memory.

**Cause.** The decoders had a limit of 128 MiB that no document or message stated. For xz it included the decoder's state, so a dictionary of exactly 128 MiB
was refused.

**Fix.** Both windows may have 128 MiB. The table of limits states that, and the error names the limit and the remedies. lzma, lz4, 7z, compress, tar and twice
compressed files are refused by name.

**Rejected or wrong.** Accepting any window would let a file of 45 bytes reserve 2 GiB of a coordinator, outside the request's estimate.

**Cost.** Such a file has to be compressed again.

**Test.** `test_long_compression_window_refused`.
