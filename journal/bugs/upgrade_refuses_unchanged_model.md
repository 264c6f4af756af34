# An upgrade refuses the unchanged model of a `--data-dir`

**Found by** the tester of the request fixes.

**How it showed.** A `--data-dir` of 6533434 with a decimal `RANGES` value was refused as the solve of a different model. A
regression.

**Cause.** The reader now adds ranges, constants and repeated terms as decimals, so 7.1 + 1.2 differs in its last bit, and with it
the hash of the model.

**Fix.** A submission is compared with a stored job of rule version 0 number by number, and may differ by 1e-12 of a value
(`rounding_comparison.rs`). Two integers must be equal. A side of an all-integer row must admit the same activities: 6533434
solved `x + 2.4 >= 4.4` to 3, and repeating that would be a wrong answer. That directory is still refused, and the message names
the cause. Keeping the old arithmetic in the reader was rejected for the same reason.

**Tests.** `test_upgrade_refuses_unchanged_model`, and `test_upgrade_resumes_reformulated_model.py`, which also resumes logical
constraints and a default penalty, and refuses small real changes.

**Cost.** The comparison loads the stored model. For such a stored job, a real change below the tolerance is not noticed.
