# The audit export named a column in two ways

**Found by** the operator tester.

**How it showed.** `refuted: the solution names the unknown variable demand (shortfall)`, for a correct job with a nonzero penalty or SOS column.

**Cause.** The MPS writer replaces spaces and reserved words in names, and the solution writer does not.

**Fix.** The export writes the solution with the MPS names. The checker replaces the spaces itself, for exports that already exist.

**Tests.** The one of `tests/regressions` with this name, `test_solution_has_the_names_of_the_exported_model` and
`test_header_of_an_earlier_version_is_confirmed`. The latter also covers the uncapped bound of `audit_refutes_decimal_optimum`.
