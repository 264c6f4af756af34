"""An MPS file of SCIP is read if the model has a row without a finite side.

With --control, the side is finite.
"""

import math

import pyscipopt
import pytest

from support.readers import REFUSED, solve_model


def write_model(path, south_capacity):
    model = pyscipopt.Model()
    model.hideOutput()
    north, south = (model.addVar(name, vtype="I", obj=3) for name in ("north", "south"))
    model.addCons(north + south >= 4, "demand")
    for variable, capacity in [(north, 2), (south, south_capacity)]:
        model.addCons(variable <= capacity, f"capacity_{variable.name}")
    model.writeProblem(str(path), verbose=False)
    return path


@pytest.mark.xfail(
    reason="SCIP writes the same file for such a row and for an omitted constraint",
    raises=AssertionError,
    strict=True,
)
def test_scip_file_with_free_row_is_refused(directory, is_control):
    path = write_model(directory / "model.mps", 100 if is_control else math.inf)
    outcome, message = solve_model(directory, path)
    assert outcome == 12, message


def test_refusal_of_ambiguous_file_names_free_rows(directory):
    outcome, message = solve_model(directory, write_model(directory / "model.mps", math.inf))
    assert outcome == REFUSED
    assert "rows without a finite side" in message
    assert solve_model(directory, write_model(directory / "model.lp", math.inf))[0] == 12
