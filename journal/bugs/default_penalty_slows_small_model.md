# A cutoff delays the first solution of a small relaxed model

**Found by** the clients tester.

**How it showed.** A model of 24 columns takes 159,398 nodes with a penalty of 1e6 and a cutoff, and none with a penalty of 1e7.
The last release does the same.

**Fix.** None of its own, and the cause is not traced. The test passes on the current code, probably because of the
[choice of the engine](fixed_charge_hides_penalty_from_engine_choice.md).

**Test.** `test_default_penalty_slows_small_model.py`.
