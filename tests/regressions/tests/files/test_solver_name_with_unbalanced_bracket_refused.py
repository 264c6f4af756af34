"""F1, F25: a name in a solver's LP file may have an unbalanced bracket."""

import pytest

from support.readers import REFUSED, solve_model

GUROBI_HEADER = "\\ LP format - for model browsing.\n"
CPLEX_HEADER = "\\ENCODING=ISO-8859-1\n\\Problem name: paths\n"


def solve_row(directory, header, name, terms):
    rows = f"Subject To\n demand: {terms} >= 9\nBounds\n {name} <= 7\n"
    (directory / "model.lp").write_text(f"{header}Minimize\n {name} + 5 taxi\n{rows}End\n")
    return solve_model(directory, directory / "model.lp")[0]


@pytest.mark.parametrize("name", ["path[Nord,Mitte,Su", "x_(1", "x_1)", "x_{a,b"])
@pytest.mark.parametrize("header", [GUROBI_HEADER, CPLEX_HEADER])
def test_cut_name(directory, header, name):
    assert solve_row(directory, header, name, f"{name} + taxi") == 17
    assert solve_row(directory, "", name, f"{name} + taxi") == REFUSED


@pytest.mark.parametrize("terms", ["4 (bus + taxi)", "abs(bus - taxi)", "4 (bus + 2 taxi)"])
@pytest.mark.parametrize("header", [GUROBI_HEADER, CPLEX_HEADER])
def test_typed_parentheses_stay_an_error(directory, header, terms):
    assert solve_row(directory, header, "bus", terms) == REFUSED
