# Repeating a solve of 6533434 with its own `--start` ended as `failed`

**Found by** the operator tester.

**How it showed.** 6533434 ended a job as `optimal` at 8053.18, without taking its start of 7988.71. The same command exited with 1 at once:
"a start has refuted the result of an earlier version". Only a further repetition searched.

**Cause.** A repeated `solve` submits and then restarts. The submit commits a new start, so the restart resumes a job that this start has refuted.
It skips a start that the job already lists. The restart then committed it, and left the job `failed` and resumable.

**Fix.** `check_inherited_proof` resumes a job that the restart has left in that state.

**Test.** `test_repeated_start_fails_upgraded_solve`.

**Cost.** None.
