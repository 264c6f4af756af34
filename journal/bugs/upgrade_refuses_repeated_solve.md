# A new field made every stored job a different model

**Found by** running one program under 0.4.0 and then under the new code, with the same `data_dir`. No release had the bug.

**How it showed.** Each repeated `solve` in a directory of 0.4.0 was refused as "a different model". A repeated submit with a request id compares the same hash.

**Cause.** A job stores the hash of its submission, and that included the `Debug` text of `Logic`. General constraints added a field to that type.

**Fix.** The hash spells out the three fields of 0.4.0. A new field of `Logic` now fails to compile there. The Pyomo plugin also adds the row that Pyomo's writer gave a model without constraints.

**Limits.** The elements of those fields still use their derived `Debug` text. The test has one of each.

**Test.** `test_upgrade_refuses_repeated_solve`, with directories that 0.4.0 wrote from a file, `milp`, PuLP and Pyomo. The local solves of `test_released_0_4_0` failed too.
