# A repaired start stayed `pending`

**Found by** a tester, as a lead: last week's plan was `pending` for over 100 s at full size on 4 threads.

**How it showed.** Week 1 of `generate rail --variables 400000 --seed 1` had the repaired plan of week 0 as its solution after 7 s, and the
outcome `repaired` only after 26 s. A job that stops in between reports a pending start as `ignored`, although its solution is that start.

**Cause.** A quick repair by chains precedes a dive that finds a better repair. The outcome was reported after the dive.

**Fix.** The first solution reports the outcome, and the dive continues.

**Test.** `start_is_reported_once_at_its_first_solution` in `crates/solver/construct`.

**Cost.** If the worker is lost or the job stops during the dive, no other worker repeats it. In that run it improved the plan from 11.24e6 to 10.87e6.
