# A resumed successor reported no allowances

**Found by** the operator tester.

**How it showed.** Its status lacked `allowance_names`, although allowances had retired its predecessor.

**Cause.** It kept the summary that 0.2.0 had stored.

**Fix.** The allowances in the summary are listed from the successor's own model, by the function that a submit uses.

**Test.** The assertion on `allowance_names` in `crates/cli/tests/end_to_end/converted_cluster.rs`.

**Cost.** None.
