"""P1: two variables that SCIP wrote with one name are not merged silently.

PySCIPOpt writes the files. With --control, the variables have distinct names.
"""

import pyscipopt
import pytest

from support.readers import REFUSED, solve_model


def write_model(path, second_name, has_cost, is_second_used=True):
    """Returns SCIP's optimum. If the second variable is unused, the first one is in both rows."""
    model = pyscipopt.Model()
    model.hideOutput()
    first, second = model.addVar("spare", obj=5 * has_cost), model.addVar(second_name)
    agency = model.addVar("agency", obj=7)
    model.addCons(first + agency >= 3, "north")
    model.addCons((second if is_second_used else first) <= 1, "south")
    model.writeProblem(str(path), verbose=False)
    model.optimize()
    return model.getObjVal()


def test_alike_columns_are_refused(directory, is_control):
    path = directory / "model.lp"
    optimum = write_model(path, "reserve" if is_control else "spare", has_cost=False)
    outcome, message = solve_model(directory, path)
    assert outcome == optimum or (outcome == REFUSED and 'such as "spare"' in message)


def test_unused_column_gives_the_same_file_and_a_warning(directory):
    shared_path, unused_path = directory / "shared.lp", directory / "unused.lp"
    shared_optimum = write_model(shared_path, "spare", has_cost=True)
    unused_optimum = write_model(unused_path, "reserve", has_cost=True, is_second_used=False)
    assert shared_path.read_text() == unused_path.read_text() and shared_optimum != unused_optimum
    outcome, warnings = solve_model(directory, unused_path)
    assert outcome == unused_optimum and "1 of 3 variables" in warnings


@pytest.mark.xfail(
    reason="SCIP writes the same file for a model with an unused variable",
    raises=AssertionError,
    strict=True,
)
def test_scip_columns_with_one_name_are_merged(directory, is_control):
    path = directory / "model.lp"
    optimum = write_model(path, "reserve" if is_control else "spare", has_cost=True)
    assert solve_model(directory, path)[0] in (optimum, REFUSED)
