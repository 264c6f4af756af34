"""P1, A29: an integer that `Var.fix` has set within 1e-5 of an integer counts as that integer.

The values are those that other solvers return. With --control, they are exact.
"""

import pyomo.environ as pyo
import pytest
import shunter.pyomo  # noqa: F401


def solve_model(model):
    solver = pyo.SolverFactory("shunter")
    solver.solve(model, options={"threads": 1})
    return solver.result


def test_unrounded_fixed_integer_cuts_off_optimum(is_control):
    model = pyo.ConcreteModel()
    model.is_open = pyo.Var(domain=pyo.Binary)
    model.trains = pyo.Var(domain=pyo.NonNegativeIntegers)
    model.profit = pyo.Objective(expr=model.trains, sense=pyo.maximize)
    model.hours = pyo.Constraint(expr=20 / 60 * model.trains <= 500 / 60 * model.is_open)
    model.is_open.fix(1 if is_control else 0.9999999, skip_validation=True)
    result = solve_model(model)
    assert (result.job.status, result.values) == ("optimal", {"is_open": 1, "trains": 25})


def test_unrounded_fixed_integer_admits_violation(is_control):
    model = pyo.ConcreteModel()
    model.is_open = pyo.Var(domain=pyo.Binary)
    model.flow = pyo.Var(domain=pyo.NonNegativeReals)
    model.profit = pyo.Objective(expr=model.flow, sense=pyo.maximize)
    model.capacity = pyo.Constraint(expr=model.flow <= 1 / 3 + 5000 * model.is_open)
    model.is_open.fix(0 if is_control else 1e-6, skip_validation=True)
    assert solve_model(model).values == pytest.approx({"flow": 1 / 3}, abs=1e-6)
