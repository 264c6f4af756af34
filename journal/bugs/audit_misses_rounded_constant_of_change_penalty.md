# The audit checker refutes a true result with a change penalty of 1e12

**Open.** The differential test found it when it began to audit its solves. The job's answer is the oracle's, and the checker exits with 1: a closed node claims no point
below -1248.56, and the presolved model has one at -1248.566. It occurs with and without the reformulation steps.

Presolve rounds an inexact objective constant down, here by 0.006. The checker should then count the claim as undecided, but `estimate_constant_error` does not cover this case, although an [earlier fix](audit_refutes_large_change_penalty.md) enlarged it.
A fix would export the error that presolve has computed, instead of estimating it from the removed columns.

The test is `test_large_change_penalty_is_not_refuted` in `tests/audit`.
