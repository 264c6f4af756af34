# A stored job of 0.2.0 with a change penalty refuses its own command (open)

**Found by** the levels tester.

**How it showed.** A local solve of 0.2.0 had decimal costs and `--change-penalty 0.7`. The same command now ends with "holds the solve of a different model". Version 0.3.0 accepts it.
18 of 200 seeds of `tests/numerics` showed it.

**Promise.** The same `--data-dir` resumes, and a job that the upgrade keeps continues its tree.

**Cause.** Such a job has no `submission_hash`, so `rebuild_model` builds its model again and compares the two. A penalty is now folded into the costs only if that is exact, so they differ.

**Test.** `test_upgrade_refuses_solve_with_change_penalty`, which is expected to fail.
