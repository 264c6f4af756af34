# A basis from the first-order method

**Problem.** On large public models the cold dual simplex needed one to three minutes, while the first-order method had the LP
value after seconds. Without a basis there are no dives, no tableau cuts and no tree.

**Decision.** `Simplex::solve` itself races the two, and crosses over by pushes. Roots, cut rounds, nodes and sub-MIPs all get
it from that one place. Figures are single runs on presolved models, one thread, on VMs where equal runs differ by 25%.

## Against the cold simplex

| Model | Rows | Cold simplex | First-order to 1e-6 | Crossover and clean-up, first version |
|---|---:|---:|---:|---:|
| dano3_3 | 3,174 | 5.4 s | 0.6 s | 0.2 s |
| nsr8k | 6,283 | 94 | 1.1 | 4.4 |
| triptim3 | 14,494 | 143 | 7.8 | 1.3 |
| bab6 | 19,157 | 16 | 1.9 | 0.9 |
| rail01 | 23,419 | 55 | 5.1, to 1e-4 | 5.2 |
| thor50dday | 53,360 | 33 | 0.5 | 0.8 |
| neos-873061 | 90,872 | 125 | 3.5 | 3.5 |
| buildingenergy | 265,929 | 165 | 8.6 | 17.5 |
| ds | 656 | 1.0 | 2.7 | 0.4 |

Wide models with few rows lose, because sifting is fast. On rail03 the first-order method did not reach 1e-4 in 72,000
iterations. Hence a race, and no rule by size.

## Changes, each by itself

| Change | Measured on | Time |
|---|---|---:|
| Markowitz search skips rows without a stable pivot, and drops dependent columns and cancelled entries | Crash of `rail`, 50,000 variables | 2.3 to 0.4 s |
| Pushes compute only the half of a solve that the update needs, keep reduced costs by slot, and use the new sweeps; with the row above | Three weekly LPs of 50,000 | 0.23 times |
| Crossover at an error of 1e-4, 1e-5, 1e-6, against no race | 66 public roots, mostly under 1 s | 0.72, 0.79, 0.81 |
| The same, against 1e-5 | 11 large roots | 1.00, 1, 1.06 |
| First simplex slice of 200 first-order iterations instead of 500 (400 was chosen) | 66 roots | 0.98 |
| Clean-up with the true costs at once, instead of the shifted ones | 11 large roots | 1.02 |
| Dual pushes by descending or ascending size, or equations last | Three weekly LPs | 1.06, 1.14, 1.01 |
| Crash threshold of 0.9 instead of 0.3 | Eight weekly LPs | 1.9: two exceed the fill limit |
| Push tolerance of 1e-4 or 1e-7; weight of 0.01 or 10 between value and reduced cost; stable row singletons | The same | Within noise |

At nodes the race is neutral in the mean. It halves the nodes of neos-3216931-puriri, which take 2,200 pivots, and costs 30% on
core2586-950 and 40% on neos-3656078-kumeu. A warm solve therefore first gets twice the last cost of a crossover. Whole solves of
eight weekly models of 5,000 to 50,000 variables (40 s, 4 threads, two seeds) end at the same gaps within the spread of the seeds.

## At full size

| Formulation, with cuts | Rows | Crossover and clean-up | Cholesky factor of `A A^T` | Multiplications a factorization |
|---|---:|---:|---:|---:|
| `integrated` | 239,000 | 24 s | 2.1e8 entries | 5.5e11 |
| `connection` | 180,000 | 36 s | 6.8e8 | 3.7e12 |
| `held_out_a` | 230,000 | 130 s | | |
| `consist` | 269,000 | Over 220 s | 6.9e7 | 3.5e10 |
| `rail`, `hiring`, `partition`, `roster` | | The crash alone, over 200 s | | |

The crossover follows 20,000 further first-order iterations (25 to 62 s). The fill is that of an approximate minimum degree order,
without columns of over 200 entries. At an assumed 25e9 multiplications a second and 50 iterations, an interior point method needs
70 core-seconds on `consist`, 1,100 on `integrated`, and 7,400 and 5.5 GB on `connection`, has no warm start for the next round of
cuts, and still needs this crossover. It was not built. `consist`, where the first-order method converges worst, is the one case for it.

An exact optimum adds little to the certified first-order bound: 78 on `integrated` and 32 on `connection`, under 0.001%. On
`held_out_a` it adds 8,800, or 0.03%.

## What went wrong

- The root LP used to restart at each new incumbent, which discarded the first-order iterate before it converged.
- A factorization cannot be interrupted, and the crash of `rail` ran for minutes. It now has a cycle limit.
- A test with absurd points found a fault of the ratio test: above 1e9, rounding absorbed the tolerance and dropped the limiting
  breakpoint. The false `Infeasible` was never certified, so it could not have pruned.
- The crash of big-M models can be nearly singular (reduced costs of 1e19). The clean-up of `consist` at 50,000 variables then takes
  over 15 s from a rough point. Not solved.
