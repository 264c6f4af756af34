# The checks that changed after 0.4.0

**Problem.** A change that edits its own test can hide a defect. So each test, oracle and checker of 0.4.0 that changed up to commit 7976444f was read a second time, apart from the change's author.
A check may be weaker only where a documented promise changed. This review is model-made, like the changes.

## Verdicts

| Check | Change | Verdict |
|---|---|---|
| `levels.toml`: three cases | `objective` became `max_objective` | A separate enumeration in fractions gives 40,000, 7,000 and 17,000, so the old 31,000 and 4,000 were not the exact optima. A cheaper plan is within the tolerance of a proof. But a plan without any train passed too. **Restored:** `values` fixes each train that no tolerance decides |
| `levels.toml`: the other removed `known_issue` marks | The cases must pass | Stricter. The old expectation of `start_gets_stated_tolerance_again` remains, as `own_plan_misses_level_within_tolerance` |
| Level fuzzer: the reference | The exact optimum instead of the job's own values, and now the last level | Follows the promise, and is stricter for the last level |
| Level fuzzer: the margin | 9.99e-7 for every level | Weaker than the documents. **Restored:** only with a number of over 5 decimal places, and 4.9e-10 for a violation |
| Level fuzzer: 0.1% at each level of a model that is feasible only through allowances | Was the optimality tolerance | Weaker, but it is the documented rule for allowances that stay. Only the audit checker tests those limits exactly |
| Differential test: `avoidable violation` | Unchanged, and failed for seed 134 | It had the old promise. Seven tight rows put the file's least violation 3.5e-6 above the canonical one, and the plan has exactly the former. **Replaced:** a plan beyond the old limit must be within 5e-10 of the file's optimum. A feasible model keeps the old limit |
| Audit checker: limits | They follow from a rational completion | Follows the promise, and adds a lower limit. It takes the file's sides from the export, within 1e-6 of the canonical ones, so it cannot refute an invented allowance |
| Audit checker: counts, exact search, format 4 | Decimal rows; a split class | As strict |
| A side above 2^53 | An expected failure became a refusal | Allowed by the promise "kept exactly or refused". Four sides that must be kept have their optimum checked |
| K16 | No expected failure; a joined cluster must also be healthy | Stricter |
| Space reserve | Two sizes count as shrunk | As strict: the sizes only tell when the resize has happened |
| Estimated duals, and the shared solver of the plugins | Integer variables | Linear programs had lost their tests, but no behavior. **Restored** with `data_dir`, and with real threads |
| `milp` without a temporary directory | An integer variable | As strict: a linear program needs no directory |
| Allocation: examples | A later job gets one worker | Follows the promise. The case of a recent worker needs a third one to tell the two rules apart, and has it |
| Allocation: no free worker | Exempt before the last round if any job has a quota | The stable state is still checked in all cases, but the earlier rounds only in the fifth of them without a quota |
| Protocol version 4: `cluster_version`, `rollbacks`, the test beside a 0.3.0 binary | Moved to 5 and 6, or deleted | Follows the end of that version. The ledger's tests still cover `ClusterVersionTooLow` |
| Intervals of root states, the refusal of `MAX`, the wheel's `--no-index`, renamed fields | | As strict |

## A program for 0.4.0

28 calls of `milp`, PuLP and Pyomo from the README of 0.4.0 ran under both versions. That found [the changed submission hash](../bugs/upgrade_refuses_repeated_solve.md).
The solutions and duals are equal. A local linear program has an empty `job_id`, fewer `fields`, and a bound with another rounding error; an unbounded one has no point, and a tiny one is solved despite a time limit of 0.

`pip install git+file://...` works from a full clone, with a `cargo` that reports an existing binary.

## What remains

- Give the audit checker the user's file, so that it derives the allowances itself.
- Draw the quotas of the allocation test in only half of its cases.
