# The general engine and its heuristics

Figures are from the `solve` example. "Work" is its deterministic estimate of seconds on one thread, which I
used because the machine was shared. Means are shifted geometric means. [search-pool.md](search-pool.md) has the
threads and the root; [lockstep-probing.md](lockstep-probing.md) has the present strong branching.

## Each feature by itself

24 crew and rail models (generator seeds 1 to 8, air05, sppaa04), 8 threads, 5 s limit. Six runs of the
default gave 0.86, 0.94, 1.05, 1.06, 1.19 and 1.29 s, so only a large difference means anything.

| Switched off | 8 threads, each run | Nodes (default 130 to 150) | One thread, work on 30 runs (default 1.36) |
|---|---:|---:|---:|
| Cuts | 1.88, 2.01 s | 1,300 to 1,600 | |
| Provisional tree | 1.02, 1.43, 1.80 s | 100 | |
| Neighbourhood searches | 1.02, 1.04 s | 190 to 230 | 1.61 |
| Restarts | 0.93, 0.94 s | 130 to 150 | 1.35 |
| Dual proofs | 0.84, 0.92 s | 150 to 160 | |

Each run without the provisional tree was slower than the default run of its batch, by 11, 19 and 52%.

Restarts were the wrong guess. I expected the smaller LP to pay, but the simplex already drops fixed columns, and
a restart loses the bases of the open nodes. One-thread wall time was 8% lower with them, on two sets, which is
within the noise. They stay on because the engine is chosen again, and they are the first thing to remove.

## Dual proofs

The row that prunes a node is kept, on integer columns and with its rounding error, and propagated at the next
100 nodes. One thread, general engine only, 15 s limit:

| Nodes | Without | With |
|---|---:|---:|
| enlight_hard | unfinished at 171,512 | 3,249 |
| neos17 | unfinished, gap 21% | 40,259 |
| bell5 | 825 | 409 |
| misc07 | 61,707 | 58,905 |
| Work on 20 models | 0.60 | 0.52 |

Crew models gain nothing, because their proofs are too long to keep. I did not build clause learning or
propagation over the clique table: presolve merges cliques into rows, and the target families have small trees.

## Parameters

One thread, 12 hard crew and rail models, before lockstep probing. The default had work 7.56.

| Change | Work | Taken |
|---|---:|---|
| Initial strong branching budget 100,000 to 20,000 iterations | 6.36 | 30,000 |
| Reliability 4 to 2, lookahead 8 to 4 | 6.85 | Lookahead 6 |
| End a plunge in mid-dive, not only at a backtrack | 6.88 | Yes |
| Heuristic share 10% to 4% | 7.03 | 6% |
| Probe limit 500 to 40 iterations | 7.13 | 100 |
| Plunge limit 0.25 to 0.6 of the gap | 7.13 | 0.5 |
| Weight of inferences 1e-4 to 1e-2 | 7.30 | No |
| Sub-MIP budget 3,000 to 1,000 iterations | 7.37 | 2,000 |
| Smaller raise of the share after a success | 7.62 | No |

Nearly every change helped, so the default run was probably unlucky and the landscape is flat.

Branching on implied integer columns took 12 rail models from work 1.86 to 1.68. There they are the leased
locomotives, so the branch is one on the fleet size. Only single-entry columns are promoted.

## Heuristics

- Dives from the root improved the incumbent in 2 of 63 calls on two 5,000-variable rail models, the
  neighbourhood searches in 55 of 209. A quarter of the weight for dives: 0.97 s against 1.00 s.
- Eight threads improve the same incumbent, and all but the best step were lost. Adding each step to the current
  incumbent: mean gap after 2 s on four rail models 7.9% and 4.2%, against 8.0% and 6.7%.
- Giving sub-MIPs the root's cuts: 3.12 s against 2.99 s. No cuts in sub-MIPs: 1.06 s against 0.97 s. Not taken.
- Fix and propagate gives dano3mip a solution after 0.2 s, where there was none in 8 s. atlanta-ip and
  snp-02-004-104 still had none after 8 s.
- One improvement used to renew the root's heuristic budget without limit. With two threads a rail model then had
  no tree 4 s after its cuts. The limit is three budgets.

## Wrong answers, and the debug mode

1,500 random models passed at once. 30,000 gave three failures, all with coefficients near 1e10: an MIR cut with an
unaccounted error of 1e-16 times a slack range of 7e9, and twice a lost objective lattice. The first showed only as
"the root is infeasible", so I wrote the debug mode (`Settings::witness`), which named the cut round at once. The
random test now always runs in it.

One leaf in 5,000 audited models could not be closed. All integers were fixed, and its LP used the primal tolerance
to stay 3e-9 below the solution. Solving it again without cuts and fixed columns is exact
(`crates/solver/search/tests/regressions.rs`).

Presolve finishes most models that enumeration can check. So I also compared 4,000 models of 25 to 90 columns with
HiGHS, half of which need a tree: 3,991 agree, and in 9 one of the two reached the 5 s limit.
