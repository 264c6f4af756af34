# The margin for rounded costs forces an empty train

**Found by** the tester of the margins, in 61 of 538 random models of this shape.

**How it showed.** The first level is `6.666667 shifts + unserved_contract`, and the contract fills the wagons exactly. The second level is `5000 unserved_spot`, and the
last one pays for the trains. The job is `optimal` at 21,000 instead of 9,000, with a spot train for 1e-8 tons. The exact cost 0.015625 has the same effect, and 6.67 has not.
No row has an allowance, and no start or option is needed. With four levels, such a job's own plan and objective as its start and cutoff can end as `cutoff`.

**Promise.** A level is optimized among the solutions that keep the values of the earlier ones, and an answer that differs from the rational solver is wrong.

**Cause.** [`compute_cost_margin`](unused_overtime_removes_tie_margin.md) gives the first level a margin of 4.9e-10, although its continuous variables are at their best bounds, where the margin was 0.
The second level gains 100,000 times that amount from the train, and `compute_tie_margin` covers only 2,048 times. So its limit excludes every plan without that train.
The factor includes the ratio of the two levels' costs, so the units of a level decide the answer.

**Version 0.3.0** is right, as is the parent of commit e9d88f60.

**Fix.** That margin is undone, so [the ties that it kept](unused_overtime_removes_tie_margin.md) are a known issue.

**Test.** The case of this name in `tests/numerics/cases/levels.toml`.
