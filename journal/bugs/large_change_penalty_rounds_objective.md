# large_change_penalty_rounds_objective

**Found by** the clients tester.

**How it showed.** With `--change-penalty 1e12` and no change, `objective` and `bound` differed from `plan.true_cost` by far more than the tolerance.

**Cause.** `charge_changes` folded the penalty into each cost and into the objective constant. The large terms cancel at the reference, and
their rounding errors remain.

**Fix.** The exact errors are summed. Once they would pass 1e-7, a column keeps its cost, and gets separate columns for its increase and its
decrease. Refusing such a penalty was the alternative, but 1e12 is how a planner says "never change unless forced".

**Tests.** The test of this name, which no longer accepts a refusal, and `large_change_penalty_does_not_round_the_costs` in
`crates/solver/reformulate/tests/enumeration.rs`.

**Cost.** One column and one row more for each affected variable. A variable whose reference is 0 is never affected.
