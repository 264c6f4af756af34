# Valid gzip and bzip2 files were refused

**Found by** the files tester as a lead.

**How it showed.** Zero bytes after a stream, as a tape or `dd` adds them, were an error. A bzip2 file whose first stream is empty was read as text.

**Cause.** The libraries' decoders for several streams expect a header after each. The magic bytes of bzip2 included those of the first block.

**Fix.** Each stream has its own decoder, and zero bytes [after the last](zeroed_stream_is_skipped.md) are skipped. Any other trailing data is still an error. Padding after zstd stays one, since that format has skippable frames for it.

**Test.** The test of this name. **Cost.** None known.
