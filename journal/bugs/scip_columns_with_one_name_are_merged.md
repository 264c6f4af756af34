# Two variables of a SCIP file with one name are merged (open)

**Found by** the answers tester.

**How it showed.** PySCIPOpt wrote an LP file with two continuous variables named `spare`, in different rows. SCIP's optimum is 5, and the job was `optimal` at 20,
without a warning. The header of the file states 2 variables, and the model has 1. Of 60 random files with one repeated name, 44 were refused, and 8 had a wrong optimum.

**Promise.** P1: a reported optimum is that of the user's model. Version 0.3.0 has the bug too, so [the fix for repeated names](repeated_labels_merge_gurobi_columns.md) is incomplete.

**Cause.** `check_repeated_columns` saw that SCIP's header states more variables than the file has names, but reported that only if a column was also listed twice.
SCIP omits default bounds, so a continuous variable without a cost is listed only by its rows. It also counts variables that it does not write: the slack of each indicator, and
each continuous variable with default bounds that is unused, has only zero coefficients, or is only in a row without a finite side.

**Fixed in part.** A file that lacks a variable is refused if a column without a cost, a bound or a type is in several rows. That covers two alike variables, since any other pair of alike ones is listed twice.
Each other such file gets a warning, and is still solved with the namesakes merged.

**What remains** is a pair of unlike namesakes, such as one with a cost and one without. Its file equals that of a model with an unused variable, byte for byte, so no reader solves both.

**The second reader's verdict.** "No fix is possible" went too far: the header's count shows that the file is ambiguous, so a refusal is a fix. The suggested rule was to refuse it also if a listed column is in a row.

**That attempt failed.** The rule is still incomplete: a variable that has only a cost is merged with one that has only a bound, which gave 9 instead of 7, and a set hides a namesake as a row does.
So the attempt refused each file that lacks a variable. The test then passed, but a public model failed:

| LP files of SCIP | Newly refused |
|---|---|
| 203 public models, written again with PySCIPOpt 6.4 | 0 |
| The 3 with its header among the public instances | 1: `scip_cap41.lp`, whose variables `customer(22,10,*)` are unused. It is valid, and has a reference value in `bench/lists/formats.list`. |

No narrower rule can accept that file and be complete. Its model was written once with ten unused variables, and once with a namesake of each `customer(0,0,*)` in the demand rows.
The two files are equal byte for byte, and SCIP's optima are 1,245,180.68 and 1,240,555.235.

So the choice is between refusing each model with an unused continuous variable, and misreading the rare one with unlike namesakes, with a warning that names this cause. The refusal was undone, because no valid
public model may newly fail. SCIP's MPS file has no such ambiguity: it lists unused variables, and a repeated name is refused.

**Test.** `test_alike_columns_are_refused`, and `test_scip_columns_with_one_name_are_merged`, which is expected to fail.
