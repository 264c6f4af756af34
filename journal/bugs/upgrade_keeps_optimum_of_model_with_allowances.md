# A job of 0.2.0 stays `optimal` although its file has allowances

**Found by** the operator tester. With `2.5 x <= 12.4999993`, the job stayed `optimal` at 503 after the upgrade. The optimum is 403.

**Cause.** The check applied the allowance table to the stored model. 0.2.0 had moved that side to 12.5 before it stored it, and had scaled other rows by 10.

**Fix.** It changed only rows of integer variables with a fractional coefficient, beyond rounding noise. A job from before 0.3.0 with such a row is retired, and its
successor needs the file. That includes the jobs that 0.3.0 has already kept, which have no owner.

**Test.** `test_upgrade_keeps_optimum_of_model_with_allowances`. **Cost.** Such jobs lose their trees also if the row was exact.
