# A small start file exhausted the coordinators

Covers `small_csv_start_aborts_quorum` and `long_start_name_bloats_every_status`. The guards tester found both.

**Symptom.** A gzip start of 0.8 MB, with 200 MiB of empty cells, aborted the leader, and the client's retry aborted the next one. An unknown name of 20 MiB
was stored in the ledger and returned in every status.

**Cause.** The reader held every line, a copy of them, and 8 bytes for each cell. The limits counted lines and bytes, not cells, and names had none.
The OR-Library readers had no density limit. Any number of starts could be parsed at once.

**Fix.** The text is held once and its records are read one by one. Its size and its cells have limits that grow with the model, and a row, a name and the nesting of XML have fixed ones.
The leader prepares four start or fix files at a time. A status shows 255 bytes of a name, and a `relax_rows` pattern has a limit.

| `check` or `inspect` of a gzip file of about 30 KB | Peak before, MB | Peak after, MiB | CPU seconds after |
|---|---|---|---|
| One row of empty cells | 326 | 121 | 0.2 |
| `--format scp` with 15 million columns | 1,731 | 228 | 1.0 |
| A CBC line of many words | 367 | 105 | 0.4 |
| An LP name of many `/` | 367 | 60 | 0.1 |
| Repeated indented LP keywords | 256 | 14 | 0.8 |
| Nested XML elements | 208 | 121 | 0.1 |

The first figures are the tester's, on files of the same kinds. The others are from the dev profile.

**First attempt.** With only the size limit, 60 MB of one-letter cells in comments took 12.8 s, because each delimiter is tried on a skipped row. So cells have their own limit.

**Tests.** `solution_files_have_limits` in `crates/shared/model/tests/solution_files.rs`, `numeric_formats_have_the_density_limits` in `limits.rs` beside it, and the regression tests of both names.
