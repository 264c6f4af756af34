# Three ordinary files were refused

**Found by** the developer and the tester of the file fixes.

| File | Cause | Fix |
|---|---|---|
| An LP file whose `Generals` starts a line with the unused column `gens` | Any new word that resembled a keyword was taken for a misspelled one | An abbreviation of the current section is a name, and so is the first word of an indented list in a solver's file |
| An LP file with the columns `x` and `~x` | `~x` was taken for a typed negation | It is one only if `x` is integer and `~x` is not |
| A named vector from R's `write.csv`, with the header `"","x"` | The header has no name label, so it was a title that names the column `x` | A value label beside an empty first cell is a header, if the first row with a column has it in that cell |

**Rejected.** Trusting every word of a file with a solver's header comment: people edit such files, and an indented `Binarys` or a typed
`~x` would change the model without an error.

**Tests.** `test_unused_column_named_like_keyword_refused`, `unused_column_may_resemble_a_keyword`,
`prefixed_name_is_a_column_unless_it_may_be_a_negation` and `index_of_a_data_frame_holds_the_names`.
