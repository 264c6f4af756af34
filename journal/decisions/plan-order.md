# One order for the plans of a job with levels

**Problem.** Nine bugs had one cause. The ledger knew one number about a plan, its objective at the level that it was checked against. So it could
not tell whether a tie was better, whether a plan of a later level improved an earlier one, or what a start was worth at a level that had begun since
its check. Three places compared plans, each by its own rule: the commit of a solution, that of a start, and that of a guide.

**Decision.** The leader evaluates every level when it verifies a solution, and stores those values in the `Incumbent`. A switch stores the
limit of the earlier level. One function of the ledger, `Job::offer_plan`, then compares every plan at its commit.

| Option | Why not |
|---|---|
| Check a start again under the solution lock | The lock covers neither another leader nor `Resubmit` and `ReleaseJob`, and does nothing for the plans of workers. |
| Refuse a start whose level has changed | A level that keeps improving could starve it. |
| A published plan beside the incumbents | The status has to describe the file, so the last level's incumbent is the plan anyway. Before that level, a tie can replace the incumbent's values and keep its objective. |
| The leader publishes later improvements of an earlier level | A worker's next plan could replace that one first. |

None of these was built; they lost by reading.

**Ties.** Values tie within 2e-10 of their size (at least 2e-10, at most 1e-7). The optimality tolerance would be too wide, because the plan that wins
a tie has to keep the level's limit. A worker's solution that is lower only by such an error lowers the objective, since its cutoff needs that, but leaves the values.
A level whose successor has begun counts as improved only beyond its optimality tolerance, because that discards searches.

**Unconfirmed values.** Only the value at the level that a plan was completed for is confirmed. Another one may gain from rounding errors, so it never
refutes a bound or reopens a proven level. The ledger leaves such a start to a worker of that level.

**Cost.** A solution takes 9 bytes more for each level, and its verification one dot product for each. An improvement of an unproven level during a later one
now restarts the later ones, with their presolve. The rules need protocol version 5; a job of version 4 keeps its own until it is upgraded.

**Full size.** A rail week of 399,869 variables without leases, with `--relax-rows 'power_*'`, last week's plan and 420 s, on three replicas and four workers of one thread
(a debug build on four shared cores). The leader was killed once. None of 829 fetches was worse than an earlier one, and HiGHS confirms the last plan's violation of 255,477 in the relaxed model.
The violation fell twice after the first level's share of the time. Each time discarded the level `cost`, whose last search had only 65 s of about 200.

**Tests.** The fault scenario `plans` has 138 worse plans with 0.3.0 (seed 2), and none in 14 seeds now. The simulation `levels` runs the ledger's part under all faults:
none of 200 seeds fails, and 180 do with the seeded defect `IgnoreLaterLevels`, which selects the rules of 0.3.0. `plan_order` in `crates/cluster/ledger/tests`, whose first test compares 300 random orders of commands with the least offered plan.
