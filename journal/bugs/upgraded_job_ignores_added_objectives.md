# A file with a further objective was taken for the model of an upgraded job

**Found by** the operator tester.

**How it showed.** The repeated command returned `optimal` with a plan that ignored the new objective.

**Cause.** A job without the hash of its submission is matched by its model, and that comparison covered only the first level.

**Fix.** It also compares the objective levels.

**Test.** The submit of `levels.lp` in `crates/cli/tests/end_to_end/converted_cluster.rs`.

**Cost.** None.
