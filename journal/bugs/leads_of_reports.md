# Leads about the audit, errors and the status

The suspicions of the second history tester, and what became of each.

| Lead | Result |
|---|---|
| The audit checker refutes true results with `AbsTol=1e30`, or with coefficients of 1e-13 | [Confirmed and fixed](audit_refutes_extreme_numbers.md), but for [one case](audit_refutes_leaf_closed_without_presolve.md) |
| `submit` with a full stdout, and `solve --cluster` after a revocation, name no job | [Confirmed and fixed](error_after_submit_names_no_job.md) |
| `get_events` of a reissued and then deleted id returns the other job's events | [Confirmed and fixed](client_forgets_compared_job.md) |
| `outcome_unknown` of an HTTP submit names a generated id | [Confirmed and fixed](unknown_submit_names_generated_id.md) |
| `assigned_thread_count` exceeds `--max-threads` for about a second | [Confirmed and fixed](failover_exceeds_max_threads.md) |
