# A job of 0.2.0 stays `optimal` beyond an integer's bound (open)

**Found by** the operator tester. With the bound `trains <= 4.9999993`, the job stayed `optimal` with 5 trains after the upgrade.

**Cause.** 0.2.0 stored a bound of an integer variable that is less than 1e-6 from an integer as that integer. The canonical model admits it only up to 4.99e-7.

**Fixed where the file is known.** A repeated submit or local `solve` was refused as another model. It now builds the model a second time, with the bounds as 0.2.0 moved them.
If only that one equals the stored model, `RetireJob` withdraws the result, and the submit creates the successor. Any other file is still a conflict, and retires nothing.
The successor that `resume` gave such a job is checked too. Tests: `test_file_retires_job_with_snapped_bound` and `test_other_file_does_not_retire_job`.

**No fix is possible without the file**, unless ordinary jobs lose their proofs:

1. 0.2.0 stored neither the file nor a hash of it. Its solves of the files with the bounds 4.9999993 and 5 leave the same blobs, and statuses that differ only in times.
2. So each rule gives both jobs one verdict, although one result is right and the other is wrong.
3. Each solution with an integer variable at a bound has such a twin, for a binary variable with the bound 0.9999993 or 0.0000007. So has each count.

| Rule | Result |
|---|---|
| Retire each job whose solution has an integer at a bound, and each count | Complete, but no weekly job or count keeps its proof or its tree |
| The same, except for the bounds 0 and 1 | Incomplete, and it still retires the weekly job: a plan of `generate rail --variables 2500 --seed 6` has 33 variables at their bound of 2 |

**The second reader's verdict.** A fix exists: such a job could stay `unverified` until its submit is repeated, instead of losing its tree.

**Rejected after a count.** Of 177 public models with integer variables (MIPLIB 3, MIPLIB 2017 and the real ones, up to 3 MB compressed), 169 have an integer with at most two values, so each of their solutions is at a bound. None has a bound
between 4.99e-7 and 1e-6 from an integer. The rule would therefore withdraw at least 95% of their optima to correct none, and for good if the file is gone, although stored data has to open whole.
The repeated submit that it asks for already corrects the wrong jobs.

The stored model is a relaxation of the canonical one, so the bound of such a job, and the status `infeasible`, are right. Only its solution or its count can be wrong.

**Test.** `test_upgrade_keeps_optimum_beyond_integer_bound`, which is expected to fail.
