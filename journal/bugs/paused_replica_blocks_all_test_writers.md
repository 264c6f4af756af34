# A paused replica blocks all writers of the scenario `requests`

**Found by** CI. `test_writes_take_effect_once_and_plans_are_true` reported that no write was acknowledged within 60 s while a minority was paused.

**Cause.** The test was wrong. The new leader was elected after 1.3 s and answered over 1,700 reads, but no client sent it a complete write.
The scenario's five clients read several times between two writes, and draw a replica for each request. So they spent the minute in four timeouts of 15 s at the paused one.
The other scenarios have updaters that do not read.

**Wrong guess.** That the new space checks or the round-trip estimate held up writes while the former leader was paused.

**Fix.** While a write is expected, the clients omit an address at which a request has timed out. The limit of 60 s, the timeouts, the seed and the checks are the same,
and nothing differs before the first timeout.

| 60 runs | Failures | Longest wait for a write |
|---|---:|---:|
| Before | 1, in which no write was sent at all | 60 s; 49 s among the others |
| After | 0 | 19 s |

**Test.** `test_writes_take_effect_once_and_plans_are_true`.
