# Free columns stalled the root in rational arithmetic

**Found by** the limits tester, as a regression from 6810fdc. An input-output model with 300 free columns had no solution and no node after 20 s of
processor time. Netlib's `pilot4` took 30 times as long as before.

**Cause.** Two callers ran a rational elimination over all free columns, and neither needed a proof.

- The first-order solver that proposes points for a crossover certified its duals periodically. Nothing read that bound, and the race did not count its work.
- `RayColumns`, which only selects cuts to discard, computed exact ray duals for each cut loop.

**Fix.** The crossover certifies no bound. After each slice it still tries a Farkas ray, so that it stops iterating on an infeasible LP.
`RayColumns` uses the floating-point duals. The first change alone left 7 to 14 s. With both, the test's models take 1.7 to 5.9 s (6810fdc: 1.5 to 2.4 s), and
`pilot4` takes as long as with 6810fdc.

The same changes fix `dual_correction_slows_small_timetable`, which the weekly tester found: a timetable with 4,800 unbounded event times took 24 s
instead of 4 s, and now takes 3.3 s.

**Test.** The tests of these two names. The second one requires that no correction runs, and `test_needed_correction_is_counted` that one would be seen.

**Cost.** The crossover notices infeasibility at the end of a slice, and no longer within it (not measured).

**Two related slowdowns against 6533434 remain.** Both are in 6810fdc too, and both models end with the correct optimum. These are single runs on a loaded machine.

| Model | 6533434 | 6810fdc | With the first change |
|---|---|---|---|
| A chain of 3,000 free state columns | 1.3 s | 4.6 s | 6.9 s |
| A network with gains and 2,000 nodes | 0.06 s | 2.0 s | 1.9 s |

The chain spends half of its time on the enclosure that certifies a bound with free columns. That takes one solve for each free basic column.
