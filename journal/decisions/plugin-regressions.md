# Regressions of the plugins' new handling of names

The fix of the Pyomo and PuLP name bugs caused these. The tester of the file fixes found the first five, and the tester of the client fixes the others.
Each has a test of its name in `tests/regressions`.

| Name | How it showed | Cause | Fix |
|---|---|---|---|
| `pulp_encoded_names_miss_fix_file` | A fix file and a pattern missed `#4711`: a wrong plan | A leading `#` or `$` was percent-encoded, although the readers take it | It is written as it is |
| `pulp_compressed_row_file_raises` | `violations="rows.gz"` raised after the solve | The plugin read the user's file back as text | The labels go to a temporary file, and only the translation to the user's path |
| `pyomo_block_solve_fails` | `AttributeError` after solving a block | Pyomo's `write`, which the plugin no longer calls, adds `solutions` to a block | The plugin adds it |
| `pyomo_infinite_fixed_value_refused` | An unused variable fixed at infinity or NaN gave `bad_file` | Every fixed variable became a column | Such a variable is left out |
| `pyomo_relax_rows_breaks_decomposition` | A `.dec` file was refused with `relax_rows` | Relaxed rows get a marker in their label | The file is translated |
| `plugins_hang_on_pipe_output` | `solve` never returned with a pipe as `violations` | As for the compressed file | The same |
| `pyomo_equal_names_merge_variables` | Two variables with one name became one column: a wrong optimum | Labels are keyed by name, and placeholders bypass Pyomo's own check | Refused by name, as before |
| `pulp_wildcard_skips_encoded_row` | `?` missed a no-break space, so the row stayed hard | The pattern was matched against the encoded label | A non-ASCII space inside a name is not encoded. Beside a name that still is, `?` is refused |

The first attempt encoded only ASCII white space. The MPS reader refuses zero-width characters, so those are encoded too.

**Cost.** None measured.
