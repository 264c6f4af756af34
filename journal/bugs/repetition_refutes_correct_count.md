# Healthy workers refuted a correct count

**Found by** the core tester.

**How it showed.** With `--feasibility-tolerance 0` and a row of thirds with a fixed variable, a count on three workers ended as `failed`, and blamed a worker.

**Cause.** A repetition counts the presolved region as a model of its own, so it verified points against a row that presolve had widened. Two repeaters made the
same error.

**Fix.** The problem of a count is now exact or unreduced (count_trusts_widened_row.md), so it has the same points as the original one.

**Cost.** As for that bug.

**Test.** `region_admits_no_point_of_a_widened_row` in `crates/solver/search/src/repetition.rs`.
