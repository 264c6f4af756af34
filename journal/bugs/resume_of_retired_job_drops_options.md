# `resume` of a retired job ignored three options

**Found by** the review tester.

**How it showed.** The successor lacked the `--stall-time`, `--max-threads` and `--priority` of the command.

**Cause.** The successor copied three fields of the update by hand, and took the others as submitted, not as updated.

**Fix.** A successor is built by the function that a submit uses, from the stored metadata, and with the ledger's own function for a change of the options.
Each conversion between the client's options and the ledger's lists all fields, so a new one does not compile until it is handled.

**Test.** `test_every_option_on_every_path.py`, which takes the options from the OpenAPI document, and so fails for a new one.

**Cost.** None.
