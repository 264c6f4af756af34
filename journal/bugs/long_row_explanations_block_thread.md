# Explanations by a long row were quadratic

**Found by** the tester of proofs.

**How it showed.** With two rows over 200,000 binaries, a one-thread solve made no progress for 167 s.

**Cause.** The analysis scanned a row once for each literal that the row had implied.

**Fix.** After 10 million units of work, an analysis takes all earlier entries of a row at its first use, and skips its later uses. That is a superset
of each exact explanation, and costs no more than the propagation did. The analysis of the general engine had the same loop, and now ends its
resolution after 20 million entries. What it holds then is a valid conflict.

**Not chosen.** Learning the clause of all decisions, which is longer still and needs every lemma of the trail in its proof.

**Cost.** The clauses of such an analysis are longer.

**A wrong test.** Without `--gap`, 3 of 50 runs had no new result for over 12 s. Their stacks showed ordinary search for the last unit of the objective, so the test ends at a gap of 1e-6.
That can precede the slow conflict, so a second test has a job that [finds no solution](loosened_tests.md).

**Tests.** `test_long_row_explanations_block_thread` and `test_long_row_explanations_outlast_job`. `absorbed_rows_keep_the_optimum` forces the new path on 300 small models.
