# A start improves the optimum of a model with share limits

Found by the developer of [integer_share_quantities_never_end](integer_share_quantities_never_end.md), in 1 of 3,000 models whose limits were
chosen within the tolerance of an integer quantity. With `quantity = 8087 share` and `share <= 0.47261 open`, a quantity of 3822 needs a violation of 3.6e-7,
which `check` accepts. One thread ends at 72833.25, as HiGHS and 6533434 do. A start with that quantity gives 72829.62, and so do about half of the runs on 2 threads.

The cause was not traced. Pruning with the exact bound at an optimal basis is the suspect.
Failed attempt: covering the tolerance for each change of an integer column above 0.01 misses the point as often (84 of 150 runs), and keeps ties open.

The test is `test_start_improves_optimum_of_share_limits`, marked `xfail`.

**Since then,** that test has become the case of this name in `tests/numerics/cases`. It expects the answer of the [canonical model](../decisions/canonical-model.md), and passes.
