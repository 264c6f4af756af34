# A cutoff at the reported optimum had no solution

**Found by** the tester of the numerical fixes. A regression.

**How it showed.** `--cutoff V`, with the V that `solve` had just reported, ended as `cutoff` for 11 of 800 random models with cancelling terms.
A cutoff at the exact optimum could do the same.

**Cause.** Pruning and the ledger allow 5e-7 above the limit. Rounding a continuous value to `f64` moves a term of 1e11 by 1e-5, in either
direction. So the certified bound could pass a reported objective, and a rounded optimum could pass the exact one. In other cases V gained up to
4e-10 of its value from violations that counted as negligible, which the exact completion of small components now removes.

**Fix.** Until it has an incumbent, a pool searches up to the optimality tolerance above the limit, and reports the bounds of those nodes as the
limit (`pool/objective_limit.rs`). A solution that is above the limit only by the rounding error of its terms is rounded the other way. Any other
solution halves the margin, which prunes its ties. The ledger's rule is unchanged, so stored jobs replay as before.

| Option | Result |
|---|---|
| Prune at the optimality tolerance throughout | Enumerates all ties just above the limit ([decimal-objective.md](../decisions/decimal-objective.md)) |
| Accept solutions up to that tolerance | Not built: a solution would be beyond the cutoff |
| Let any solution in the margin use its rows' rounding error to meet the limit | A cutoff 3e-10 of V below V gave `optimal` for 5 of the 800 models |

None of the 800 now ends as `cutoff` at V, or has a solution at that lower cutoff. The lead that `qnet1 --cutoff 16029.69268` returns a solution
1e-6 beyond the cutoff did not repeat in 7 runs before this fix.

**Tests.** `test_cutoff_at_reported_optimum_has_no_solution`, and `crates/solver/search/tests/objective_limit.rs`.
