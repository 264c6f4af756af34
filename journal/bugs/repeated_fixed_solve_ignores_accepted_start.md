# A repeated `solve` with `--fix` reported its accepted start as violated

**Found by** the requests tester, as a regression from [the report of fixed variables](report_omits_fixed_variable_without_rows.md).

**How it showed.** A start omitted the column of the objective constant. The first `solve` accepted it, and its repetition warned about a value outside its domain.

**Cause.** The submit knows the fixed columns, and the restart does not. They completed the start differently, so the job got a second one.

**Fix.** If the job already lists the start with its constants assigned, a change takes that start.

**Limit.** If the start also omits a continuous variable that is in no row and that `--fix` sets to 1, the repetition still adds a second start. The job keeps its solution.

**Test.** `test_repeated_fixed_solve_ignores_accepted_start.py`.
