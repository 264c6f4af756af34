# The solution that refuted a guide was lost

**Found by** a review of 0.3.0, as a lead. Only a ledger test shows it, since it takes a faulty worker during a guide.

**How it showed.** A verified solution in a closed leaf of a guide, or below the guide's bound, ended the job as `failed`. The job kept its earlier, worse plan.

**Cause.** That solution became the incumbent of the guide, which no client can fetch. The level got a guide's solutions only while the job was active.

**Fix.** The level gets each solution before the guide does, also that of `RefuteLeaf`.

**Cost.** None. The rule belongs to the plan order of cluster version 5.

**Test.** `solution_that_refutes_a_guide_becomes_the_plan` in `crates/cluster/ledger/tests/integration/plan_order.rs`.
