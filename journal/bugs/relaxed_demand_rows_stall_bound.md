# Relaxed demand rows stalled the bound of a lot-sizing model

**Found by** the core tester, as a regression from 6533434.

**How it showed.** A model of 98 columns with a big-M of 1e9 needed 124,878 nodes with `--relax-rows 'd*'`, and 22,798 with `'d*=1e6'`. Its optimum was correct.
It needs 15 nodes without the option, 11 with the optimum as a start, and 10 in 6533434.

**Cause and fix.** Those of [`relaxed_lot_sizing_keeps_root_bound`](relaxed_lot_sizing_keeps_root_bound.md), inferred from the effect of that fix: the root dropped its cuts, because its only solution paid penalties.

| Nodes, for six seeds and both penalties | Before | After |
|---|---|---|
| One thread | 22 to over 64,000 | 22 to 329 |
| Three threads | 73 to over 58,000 | 71 to 13,154 |

**Test.** The test of this name. **Cost.** That of the other fix.
