# Strict models that ended as `failed`

| Test | Found by | Cause |
|---|---|---|
| `test_strict_model_with_noisy_side_fails` | The tester of the numerical fixes | The side -1150462.0789999997 counted as short and got no tolerance, while the rational solve took it literally |
| `strict_model_with_large_terms_is_infeasible` | Seed 1988 of `perturbed_models` | Presolve widened a strict row with terms of 1e9 by its rounding error. The leaf's point was refused, and a dual reduction might have dropped others in its favour |

**Fix.** The strict rule grants each side its noise, and each number of over 15 digits the rounding error that the verifier allows.

A refused leaf that may stand for other points starts a search of the original model without presolve (`nested_search.rs`). If that ends, it closes the root.
It runs once for each pool, for about 20 s of work at most. Otherwise the leaf is quarantined as before.

**Cost.** Other threads that reach such a leaf wait for that search.
