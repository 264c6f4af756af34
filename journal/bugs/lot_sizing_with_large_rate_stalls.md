# A lot sizing model with a large production rate stalls

Found by the developer of [integer_share_quantities_never_end](integer_share_quantities_never_end.md), in 1 of 200 lot sizing models.
With `pieces = 12000 hours`, the optimum 6669.31964 is found, but the bound is 6669.31803 after 15 s. 6533434 stalls too, at 6669.31933. HiGHS needs 0.04 s.

The cause was not traced. Cuts and derived bounds that [carry the tolerance](../decisions/tolerances.md) are the suspect.
Failed attempt: pruning that covers sensitive rows only with widened tolerances leaves the same bound.

The test is `test_lot_sizing_with_large_rate_stalls`, marked `xfail`.

**Since then,** that test has become the case of this name in `tests/numerics/cases`. It expects the answer of the [canonical model](../decisions/canonical-model.md), and passes.
