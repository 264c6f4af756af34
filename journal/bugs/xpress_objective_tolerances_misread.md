# The tolerances of Xpress and CPLEX got Gurobi's meaning

**Found by** the files tester.

**How it showed.** With `Weight=0.1 AbsTol=2`, a later level worsened the cost by 20, where Xpress allows 2.

**Cause.** One rule, `max(AbsTol, RelTol * |V|)` on the weighted level, served all writers.

**Fix.** The header comment selects the rule. The rules were measured with Gurobi 13, CPLEX 22.2 and Xpress 9.9 on 27 combinations of weights, constants and
tolerances in both senses; docs/user/objectives.md lists them. Xpress adds `|Weight| * (AbsTol + RelTol * |v|)` over the objectives of a level, so a level stores one
`ToleranceTerm` for each. The audit export states the terms, and the checker evaluates them itself.

**Rejected or wrong.** The report guessed that Xpress averages `RelTol`. CPLEX does, by weight. Xpress applies each to its own objective: 0 and 0.1 on the
values 100 and 300 allow 30, and in the other order 10. A flag for the sum would therefore not do. A new variant in the blob would have stopped the workers of
0.3.0 during an upgrade, so the terms follow the attachment, where that version ignores them.

**Cost.** A leader of 0.3.0 still takes the larger tolerance. With several objectives in one level, Xpress's limit can differ between solutions that tie. Models
without an integer variable keep Shunter's meaning, with a warning, since those solvers fix reduced costs there.

**Test.** `test_xpress_objective_tolerances_misread`, whose expected values are those of the three solvers, and a case of `tests/audit/tests/test_levels.py`.
