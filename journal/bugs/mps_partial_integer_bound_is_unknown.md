# The MPS bound type `PI` was refused as unknown

**Found by** a tester, as a lead.

**How it showed.** The error was `unknown bound type "PI"`, although partial integers are documented as refused by name.

**Cause.** Only the LP reader knew that feature.

**Fix.** The MPS reader gives the same error.

**Test.** The `PI` case in `crates/shared/model/tests/bad_input.rs`.
