"""P1: an MPS file in which SCIP has omitted a constraint is refused, also beside an `and` constraint.

With --control, the model has no `and` constraint.
"""

import pyscipopt
import pytest

from support.readers import REFUSED, solve_model


@pytest.mark.xfail(
    reason="the two rows of an `and` constraint make up for the omitted constraint in the count",
    raises=AssertionError,
    strict=True,
)
@pytest.mark.parametrize("constraint_type", ["xor", "cardinality"])
def test_scip_and_constraint_hides_omitted_constraint(directory, is_control, constraint_type):
    model, path = pyscipopt.Model(), directory / "model.mps"
    model.hideOutput()
    early, late, both = (model.addVar(name, vtype="B", obj=1) for name in ("early", "late", "both"))
    depots = [model.addVar(name, vtype="B", obj=-5) for name in ("north", "south")]
    if not is_control:
        model.addConsAnd([early, late], both, "double_shift")
    if constraint_type == "xor":
        model.addConsXor(depots, True, "one_depot")
    else:
        model.addConsCardinality(depots, 1, name="one_depot")
    model.writeProblem(str(path), verbose=False)
    assert solve_model(directory, path)[0] in (-5, REFUSED)
