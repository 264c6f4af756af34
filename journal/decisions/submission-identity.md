# A job is identified by its inputs

**Problem.** A repeated submit, which includes every `solve` in an existing `--data-dir`, built the job's model again and compared the hash
of the blob. So each change of the model builder needed its predecessor: 27 lines mentioned `is_version_0`, 87 compared two models up to
the rounding of an earlier reader, and the default penalty had to be copied from the stored model because its trials followed the clock.
`submit.rs` had 653 lines, and mixed all this with creation and replacement.

| Identity | Result |
|---|---|
| The hash of the built model | As above |
| The bytes of the model file | A compressed copy, or a new comment, would be another job. The parser also streams the upload and keeps no bytes |
| **The parsed model, the bytes of the other files, and the options that change the model** | Chosen. Jobs that took the reference of `--change-penalty` from another job already stored this hash, and keep its value |

A repeated submit now builds a model only to restore a lost blob, or for a stored job without the hash. A new start is matched with the
stored model, as in `update`. Building a model is the pure function `build_job`.

**Cost.** A fix file or reference with the same values in another spelling is now a conflict, and so are the same patterns in another order.
The hash covers the encoding of the parsed model and the `Debug` text of `Logic`, so neither may change. A new input is appended only when it is present.
