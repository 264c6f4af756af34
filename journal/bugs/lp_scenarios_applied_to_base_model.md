# Sections that the LP reader did not know

Covers `lp_scenarios_applied_to_base_model` and `lp_multiple_objectives_not_named`. The files tester found both.

**Symptom.** Gurobi's `Scenario NAME` after `Generals` became two unused columns, and the scenario's `Bounds` replaced those of the base model: 26 instead of 34.
Prioritized objectives of Gurobi and Xpress gave a syntax error instead of their name.

**Cause.** In a section that lists columns, any unknown word was an unused column unless it stood alone and unindented. Under a solver's header comment,
`multi-objectives` and `Priority=2` are single tokens, which the test for `multi` missed.

**Fix.** Scenarios are refused by name, in MPS too. An unknown word that starts a line of a list is an error if it is within an edit distance of a quarter of a keyword,
is an abbreviation of Xpress, or is unindented in a file of Gurobi.

**Rejected.** Adding `gens`, `ints` and `bins` to the keywords would refuse models with a column named `bins`. Refusing every unknown name in a list would refuse the unused columns that solvers write.

**Tests.** `scenarios_and_multiple_objectives_are_refused_by_name` and `unknown_section_keywords_are_not_columns` in `crates/shared/model/tests/dialects.rs`, and the regression tests of both names.
