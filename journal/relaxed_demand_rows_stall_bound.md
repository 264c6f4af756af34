# Relaxed demand rows stall the bound of a lot-sizing model (open)

**Found by** the core tester, as a regression from 6533434.

**How it shows.** A model of 98 columns with a big-M of 1e9 needs 124,878 nodes with `--relax-rows 'd*'`, and 22,798 with `'d*=1e6'`. Its optimum is correct.
It needs 15 nodes without the option, 11 with the optimum as a start, and 10 in 6533434.

**Cause.** Not known. It may be that of `test_relaxed_lot_sizing_keeps_root_bound`.

**Fix.** None was tried.

**Test.** The test of this name, which is expected to fail.
