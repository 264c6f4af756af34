# One confirmed block let a false bound exit with 0

**Found by** the tester of the leads.

**How it showed.** A certificate claimed the block bounds 3 and 96 for the optimum 96. HiGHS confirmed the second and timed out on the first, and the checker exited with 0.

**Cause.** One confirmed claim behind a result counted as support, although a sum or a tree needs all of them.

**Fix.** Each check names the premise that it proves. A proof supports the result only if no sampled premise is undecided: a block, a cut, a column bound, a leaf, the sum or a relaxed model. A block needs either its own check or those of its leaves. Claims outside the sample do not count against a proof, since `--sample` selects that.

**Cost.** More true exports end with exit code 3 (unconfirmed): those for which HiGHS decides neither the original model nor every sampled claim, and root bounds on a relaxed model.

**Test.** `test_sum_needs_each_of_its_terms` and the two tests after it in `tests/audit/tests/test_exit_code.py`.
