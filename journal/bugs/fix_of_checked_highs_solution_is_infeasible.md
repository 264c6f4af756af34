# `--fix` of a solution that `check` accepts is `infeasible`

**Found by** the clients tester, as a regression since 6533434.

**How it showed.** The solution of HiGHS for MIPLIB's `b-ball` has the value 1.500001, which violates rows by exactly 1e-6. `check` accepts it, and `--fix` of it ends as `infeasible`.

**Cause.** The fixing becomes a bound that has the form of a margin, so the job got the strict rule, although its model has no strict inequality.

**Fix.** If only the fixings give a job a strict inequality, and [they are a complete solution](fixed_threshold_is_undone.md), its model blob has the unfixed bounds, as that of a model that amplifies the tolerance does. Either job ignores margins.

**Rejected.** If no fixed value were a margin, a fixing at the bound 0.150001 would remove that strict inequality from the user's model.

**Cost.** Such a job has another model hash than before, so repeating its submit is refused as a different model. Stored jobs keep the strict rule.

**Tests.** `test_fix_of_checked_highs_solution_is_infeasible`, and `fixed_margins.rs`.

**Still open.** The tester of the later fixes showed two more cases, beside a partial fixing. No fix was tried for them.

| Test | Cause (from the code) |
|---|---|
| `test_complete_fix_with_logic_is_infeasible` | The added binaries of an SOS or a semicontinuous variable are taken as 0, so the fixing counts as partial |
| `test_wide_margin_refuses_checked_fix` | An unrelated margin of 1e-4 makes the model strict without the fixings |
