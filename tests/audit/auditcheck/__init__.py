"""Checks an audit export (docs/user/audit.md) without trusting Shunter or sharing code with it.

1. `replay` rebuilds the tree, which shows that its leaves partition the root.
2. `conclusions` checks that the reported result follows from the leaves' claims.
3. `claims` re-solves those claims: with HiGHS, or by counting under `--count`.
4. `decomposition` derives the bound of the blocks again, and `block_claims` re-solves its terms.
5. `dual_certificate` evaluates the multipliers of a root bound in rational arithmetic.

Every objective value is in the minimization sense, constant included. A check that fails raises
`AuditError`. A claim that its time limit leaves open is reported as undecided.
"""
