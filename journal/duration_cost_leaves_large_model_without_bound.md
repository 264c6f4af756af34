# A cost on the duration between unbounded event times leaves a large model without a bound (open)

**Found by** the recovery tester. With `10 hour_5 - 10 hour_0` in the objective, a rail model of 150,000 variables has no bound after 120 s of
processor time, so `--gap` does not end it. With upper bounds on the times, it reaches a gap of 60% in 4 s.

**Cause.** A shift of all times costs nothing, so their reduced costs must be exactly 0, which first-order duals do not reach.
[The earlier fix](unbounded_time_columns_leave_large_model_without_bound.md) sets the duals of their rows to 0. That leaves `hour_0` with a reduced cost of -10 and no upper bound.

**Failed attempt.** The simplex's rational correction of multipliers, applied to repaired first-order duals that were shrunk by 0.1%, 2% and 30%.
The guess was that only the six times need it. But 20,532 columns of this model have no implied bound, and the correction got equations for about
19,000 of them. It ended after four rounds, and the bound stayed infinite in each traced trial. Probably those equations contradict each other.

**Not tried.** Correcting only the connected columns that a strict repair leaves with a wrong sign.

**Test.** The test of this name, which is expected to fail.
