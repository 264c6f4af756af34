# Two concurrent removals passed the leadership back and forth

**Found by** the operator tester.

**How it showed.** Removing the leader and another replica at once caused up to 28 elections, and once `outcome_unknown`.

**Cause.** A leader under removal only hands over. It chose the highest id without lag, which was the other replica under removal, and that one handed back.

**Fix.** A replica that has handed over in the last 10 s is the last choice among the reachable ones. A random choice would only have made the exchange shorter.

**Tests.** `leader_under_removal_does_not_hand_over_to_an_earlier_one`. The tester's script depends on timing.
