"""A Pyomo model with a variable fixed at infinity, 1e30 or NaN is now refused as bad_file, even if
no constraint uses it."""

import pytest

from support.base import IS_CONTROL, describe_result


@pytest.mark.parametrize("value", [float("inf"), 1e30, float("nan")])
def test_pyomo_infinite_fixed_value_refused(directory, value):
    import pyomo.environ as pyomo
    import shunter.pyomo  # noqa: F401

    model = pyomo.ConcreteModel()
    model.trains = pyomo.Var(within=pyomo.Integers, bounds=(0, 10))
    model.capacity = pyomo.Var()
    model.capacity.fix(1e6 if IS_CONTROL else value)
    model.profit = pyomo.Objective(expr=model.trains, sense=pyomo.maximize)
    model.demand = pyomo.Constraint(expr=model.trains >= 1)
    if value > 0:
        model.limit = pyomo.Constraint(expr=model.trains <= model.capacity)
    pyomo.SolverFactory("shunter").solve(model, options={"threads": 1})
    assert model.trains.value == 10, describe_result(10, model.trains.value)
