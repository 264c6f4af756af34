"""P1: an MPS file in which SCIP has omitted a constraint is refused, also beside an `and` constraint.

With --control, the model has no `and` constraint.
"""

import pyscipopt
import pytest

from support.readers import REFUSED, solve_model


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


@pytest.mark.parametrize("is_aggregated", [True, False])
@pytest.mark.parametrize("has_xor", [True, False])
def test_and_constraint_is_counted_once(directory, is_aggregated, has_xor):
    model, path = pyscipopt.Model(), directory / "model.mps"
    model.hideOutput()
    model.setParam("reading/mpsreader/aggrlinearization-ands", is_aggregated)
    shifts = [model.addVar(name, vtype="B", obj=1) for name in ("early", "late", "night")]
    model.addConsAnd(shifts, model.addVar("all", vtype="B", obj=-5), "all_shifts")
    if has_xor:
        model.addConsXor(shifts[:2], True, "one_shift")
    model.writeProblem(str(path), verbose=False)
    assert solve_model(directory, path)[0] == (REFUSED if has_xor else -2)


@pytest.mark.parametrize(("variable_type", "sign"), [("C", 1), ("B", -1)])
def test_linear_rows_with_names_of_and_constraint_are_read(directory, variable_type, sign):
    model, path = pyscipopt.Model(), directory / "model.mps"
    model.hideOutput()
    loads = [model.addVar(name, vtype=variable_type, obj=2) for name in ("north", "south")]
    for index, load in enumerate(loads):
        model.addCons(sign * load <= 1, f"load_{index}")
    model.addCons(sum(loads) >= 2, "load")
    model.writeProblem(str(path), verbose=False)
    assert solve_model(directory, path)[0] == 4
