# What the numerical fixes cost on the MIPLIB models

Each commit ran against 6533434 with `bench/runner/run_real.py --threads 2 --time-limit 15`, alternating, with seeds 0 to 2, and 16 models at a time on 32 cores.
No run of the 116 models gave a wrong answer or ended as `failed`. The figures are medians, with those of 6533434 in parentheses.

| Commit | Solved | With a solution | Mean gap |
|---|---|---|---|
| ab15947: certified bounds, decimal arithmetic | 21 (20) | 106 (107) | 0.289 (0.275) |
| 863e4b8: also the rule for amplified violations, and exact completion | 19 (21) | 103 (107) | 0.299 (0.279) |
| 52ea162: also the relative tolerance, and solutions that wait for no LP | 20 (22) | 107 (106) | 0.281 (0.276) |
| 4c4db5a: also the scale of penalties, and no repeated solve of a point | 23 (22) | 106 (108) | 0.276 (0.272) |

At 52ea162, core2536-691 is solved in no run, against all three, and hypothyroid-k1 in none, against two. dano3_3 is solved in two, against none.

At 863e4b8, dano3_3, rocII-5-11 and neos-873061 have no solution in any run, and cryptanalysiskb128n5obj16 has no bound. The gap is over twice as large for
blp-ar98, n2seq36q, neos-4387871-tavua, ns1208400, uccase7 and unitcal_7. blp-ir98 takes 8.1 s instead of 3.8 s. Of these, only blp-ar98, ns1208400 and uccase7
had fallen behind at ab15947. The rule for amplified violations presolves 16 public models less.

The four losses were then traced at 6810fdc, with profiles and logs on a loaded machine. None of the profiles has a nested search.

| Model | Cause |
|---|---|
| dano3_3 | [A bug, now fixed](re-solve-withholds-solution.md): solutions waited for two LPs |
| rocII-5-11 | It did not repeat: both runs had a solution, and so did three later ones |
| cryptanalysiskb128n5obj16 | It did not repeat: every run had the bound 0, as with ab15947 |
| neos-873061 | The first solution takes 6 to 12 s with ab15947 too, so 15 s is marginal. Presolve now keeps 175,204 columns instead of 171,996. The first-order bound of that model stayed at 95.1 for 50 s, where ab15947 reaches 109.0, because [its duals drifted](../bugs/dual_drift_stalls_first_order_bound.md) |

At fb3ac4f, single runs on 2 threads solved core2536-691 in 17.5 s and 171 nodes (7.6 s and 56), and hypothyroid-k1 in 14.6 s (12.0 s).
Strong branching and the choice of neighbourhoods lead their profiles, and no certification.
