# The LP reader reported the coefficient 1e20 as `inf`

**Found by** the files tester as a lead.

**Cause.** A coefficient was parsed like a bound, which is infinite from 1e20 on.

**Fix.** Only sides, bounds and constants are converted. The message has the file's value.

**Test.** The case `1e30 x >= 1` of `crates/shared/model/tests/integration/bad_input.rs`, which expected the wrong message. **Cost.** None.
