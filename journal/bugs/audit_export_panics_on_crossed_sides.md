# The audit export panicked on a row with crossed sides

**Found by** the operator tester.

**How it showed.** `audit` failed for a job that the integer row `x + y = 2.999999` makes infeasible. On a cluster it ended as `no_quorum`.

**Cause.** The submit rounds that row to `[2.999999, 2]`, which MPS cannot state. The writer's refusal became a formatting error, on which the serializer panics.

**Fix.** In both models of the export, the upper side of such a row gets a row of its own. The writer refuses nothing else.

**Tests.** `test_audit_export_panics_on_crossed_sides.py`.

The clients tester found the same fault as `audit_of_crossed_range_reports_no_quorum`, whose test runs on a cluster.
