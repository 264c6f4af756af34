"""P1: an LP file of SCIP whose names contain a space and a signed number is refused or read as written.

With --control, an underscore replaces the space.
"""

import pyscipopt
import pytest

from support.readers import REFUSED, solve_model


def solve_flows(directory, is_control, template):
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
    return solve_model(directory, path)[0]


@pytest.mark.parametrize(
    "template", ["flow[{} +1]", "flow[{} +1d]", "flow[{} +1 day]", "{} +1d", "{} -1"]
)
def test_signed_number_in_scip_name_changes_optimum(directory, is_control, template):
    assert solve_flows(directory, is_control, template) in (210, REFUSED)


@pytest.mark.xfail(reason="the name has the form of two terms", raises=AssertionError, strict=True)
def test_scip_name_with_form_of_two_terms_is_split(directory, is_control):
    assert solve_flows(directory, is_control, "{} +1 day") in (210, REFUSED)


@pytest.mark.parametrize(
    ("row", "expected"),
    [
        (r" \north: bus >= 12", REFUSED),
        (r" st\north: bus >= 12", REFUSED),
        (" north: bus + 3 -Berlin >= 12", REFUSED),
        (" north: bus + -Berlin >= 12", REFUSED),
        (r"\north: bus >= 12", 9),
        (r" \ north: bus >= 12", 9),
        (" north: -bus + 3 taxi <= -12", 12),
    ],
)
def test_name_that_starts_like_comment_or_term(directory, row, expected):
    path = directory / "model.lp"
    rows = f"Subject To\n demand: bus + taxi >= 9\n{row}\nEnd\n"
    path.write_text(f"\\ LP format - for model browsing.\nMinimize\n bus + 2 taxi\n{rows}")
    assert solve_model(directory, path)[0] == expected


def test_scip_objective_with_constant_is_read(directory):
    model, path = pyscipopt.Model(), directory / "model.lp"
    model.hideOutput()
    model.setObjective(1e-5 * model.addVar("trains", lb=2e5) - 7.5)
    model.writeProblem(str(path), verbose=False)
    assert solve_model(directory, path)[0] == -5.5
