# Pyomo's `options_string` converted job ids, names and paths to numbers

**Found by** a lead from the code of the Pyomo plugin.

**How it showed.** `options_string="start_job=1"` raised a `TypeError`. `data_dir=2027.10` used the directory `2027.1`, and `name=1e3` gave the name `1000.0`.

**Cause.** Pyomo's parser evaluates each value as a Python literal.

**Fix.** An option whose type admits `str` keeps the text of a value that evaluates to a number. `str` of that number would not restore the text.

**Tests.** `test_options_string_takes_job_ids` and `test_options_string_keeps_names_and_paths`.
