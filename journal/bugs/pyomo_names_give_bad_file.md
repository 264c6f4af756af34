# Names that the plugins wrote and the readers refused

**Found by** the guards tester (`pyomo_names_give_bad_file`) and the clients tester (PuLP).

**How it showed.** `bad_file` about a deleted temporary file: in Pyomo for the index `T−1` or a variable `2nd_shift` or `infinity`, and
in PuLP for a name with a tab or a line break, or a key of `extend()` with a space.

**Cause.** Both plugins trusted their library to produce valid names. Pyomo keeps all characters above U+00FF, and PuLP replaces only eight.

**Fix.** A Pyomo label that the LP reader refuses becomes ASCII with a hash of the name, and the header no longer has the model's name.
PuLP names are percent-encoded where needed, and decoded in the results. Other labels are unchanged.

**Tests.** The one of `tests/regressions` with this name, and `test_any_name_is_solved` of both plugins.
