# The command line printed "uncovered: 0 (proven)" for a plan that leaves a train uncovered

**Found by** the second history tester.

**How it showed.** In the example of docs/user/objectives.md with `AbsTol=1` on `uncovered`, `solve --solution` printed `uncovered: 0 (proven)` and wrote a plan that skips a train. No line of the text has the plan's value.
`status`, `wait` and `solution` print the same text. 0.3.0 has it too.

**Promise.** docs/user/cli.md, Jobs on a cluster: the printed status is that of the written solution.

**Cause.** `describe_levels` in `crates/cli/src/output.rs` printed only a level's `objective`. The fix of `dashboard_shows_outdated_claims.md` added `plan_objective` to the dashboard and the report, and not to this text.

**Fix.** If the two values differ, the line reads `uncovered: 1 in this plan; best found 0 (proven)`. That also shows the plan's value at a level that has not begun.

**Cost.** None.

**Test.** The test of this name.
