"""clients/python/README.md: a local solve that fails after its first solution keeps its directory.

The disk of `violations` is full. With --control, `shunter.solve` is called instead of a plugin.
"""

import tempfile

import pulp
import pyomo.environ as pyo
import pytest
import shunter
import shunter.pulp
import shunter.pyomo

from support.base import describe_result

OPTIONS = {"threads": 1, "relax_rows": "demand=100", "violations": "/dev/full"}


def solve_with_pulp(_directory):
    problem, count = pulp.LpProblem("week"), pulp.LpVariable("count", 0, 3, pulp.LpInteger)
    problem += count
    problem += count >= 5, "demand"
    try:
        problem.solve(shunter.pulp.Shunter(msg=False, **OPTIONS))
    except pulp.PulpSolverError as error:
        return count.varValue, error
    return count.varValue, None


def solve_with_pyomo(_directory):
    model = pyo.ConcreteModel()
    model.count = pyo.Var(domain=pyo.Integers, bounds=(0, 3))
    model.cost = pyo.Objective(expr=model.count)
    model.demand = pyo.Constraint(expr=model.count >= 5)
    try:
        pyo.SolverFactory("shunter").solve(model, options=OPTIONS)
    except shunter.ShunterError as error:
        return model.count.value, error
    return model.count.value, None


def solve_without_plugin(directory):
    path = directory / "model.lp"
    path.write_text("Minimize\n count\nSubject To\n demand: count >= 5\nBounds\n count <= 3\nEnd\n")
    with pytest.raises(shunter.ShunterError) as failure:
        shunter.solve(path, **OPTIONS)
    return None, failure.value


@pytest.mark.parametrize("solve_model", [solve_with_pulp, solve_with_pyomo])
def test_plugin_loses_plan_after_disk_error(directory, is_control, monkeypatch, solve_model):
    monkeypatch.setattr(tempfile, "tempdir", str(directory))
    value, error = (solve_without_plugin if is_control else solve_model)(directory)
    solution_paths = [path for path in directory.rglob("best.sol") if str(path) in str(error)]
    assert value == 3 or solution_paths, describe_result(
        "the plan in the variables, or in a file that the error names", (value, error)
    )
