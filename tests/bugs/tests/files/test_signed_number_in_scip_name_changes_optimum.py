"""P1: an LP file of SCIP whose names contain a space and a signed number is refused or read as written.

With --control, an underscore replaces the space.
"""

import pyscipopt
import pytest

from support.readers import REFUSED, solve_model


@pytest.mark.xfail(
    reason="the rest of the name has the form of a term of SCIP", raises=AssertionError, strict=True
)
@pytest.mark.parametrize("template", ["flow[{} +1]", "flow[{} +1d]"])
def test_signed_number_in_scip_name_changes_optimum(directory, is_control, template):
    model, path = pyscipopt.Model(), directory / "model.lp"
    model.hideOutput()
    template = template.replace(" ", "_") if is_control else template
    direct, detour = (
        model.addVar(template.format(origin), obj=cost)
        for origin, cost in [("Berlin", 3), ("Leipzig", 5)]
    )
    trains = model.addVar("trains", vtype="I", obj=100)
    model.addCons(direct + detour >= 30, "demand")
    model.addCons(direct <= 20, "track")
    model.addCons(direct + detour <= 40 * trains, "load")
    model.writeProblem(str(path), verbose=False)
    assert solve_model(directory, path)[0] in (210, REFUSED)
