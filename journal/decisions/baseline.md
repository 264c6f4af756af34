# The baseline commit

## Problem

Later versions need one fixed version to be measured against, and a command that keeps working on it.

## Choice

`71f5638568185ccf2cbfa60d61d700b1eb595443` is the first commit that does the main job from start to finish: `up` starts
replicas and workers, and a submitted model is solved to a proven optimum. Its parent has the solver and the cluster,
but no command that joins them.

The runner takes a second binary (`--solvers cluster,cluster=BINARY`), so the present checker judges both versions and
the runs alternate. The runner uses only `up` and `solve --cluster` of the old binary. Generated models come from the
new binary, so both solve the same file even if a generator changes. The command and the result are in
[docs/benchmarks/README.md](../../docs/benchmarks/README.md#baseline).

## What the first comparison showed

We expected the baseline to be several times slower. The first nine instances gave a geometric mean of 1.20, and all
took at most 1.2 s. That was close enough to suspect a mixed-up build, but the old binary names none of the crates
that were added later. The cause is the order of the work: the dense and set cover engines, presolve and cuts were
written before the command line. On the two 100-item knapsacks and the two covering instances, the node counts of the
two versions agree within 1%.

Six harder instances, added after seeing that result, gave 1.60. The list keeps all fifteen. It does not exercise the
first-order engine, the one-row knapsack engine or more than two workers. Three larger rail models, up to the full
size, are therefore compared by their gap at a time limit: 3.2% against 42% at 20,000 variables, and at 100,000 and 400,000 the
baseline has no solution and no bound.
