"""P1, A2, A5: a row keeps its tolerance when `Var.fix` has set its continuous variables."""

import pyomo.environ as pyomo
import pytest
import shunter.pyomo  # noqa: F401

from support.base import describe_result, require


def solve_with_fixed_values(model, variables, is_control):
    """Fixes `variables` at their values: with `Var.fix`, or in the control with the option."""
    solver, options = pyomo.SolverFactory("shunter"), {"threads": 1}
    if is_control:
        options["fix"] = {variable.name: variable.value for variable in variables}
    else:
        for variable in variables:
            variable.fix()
    solver.solve(model, options=options)
    return solver.result.job.status, solver.result.job.objective


def test_own_solution_stays_feasible(is_control):
    model = pyomo.ConcreteModel()
    model.coal, model.ore = pyomo.Var(bounds=(0, 1e5)), pyomo.Var(bounds=(0, 1e5))
    model.total, model.trains = pyomo.Var(), pyomo.Var(domain=pyomo.NonNegativeIntegers)
    model.coal_demand = pyomo.Constraint(expr=0.9 * model.coal >= 26474)
    model.ore_demand = pyomo.Constraint(expr=0.85 * model.ore >= 35138)
    model.capacity = pyomo.Constraint(expr=model.coal + model.ore <= 5000 * model.trains)
    model.sum = pyomo.Constraint(expr=model.total == 836.04 * model.coal + 813.45 * model.ore)
    model.cost = pyomo.Objective(expr=model.total + 100 * model.trains)
    results = pyomo.SolverFactory("shunter").solve(model, options={"threads": 1})
    require(pyomo.check_optimal_termination(results), "the first solve is not optimal")
    expected = ("optimal", pytest.approx(pyomo.value(model.cost)))
    actual = solve_with_fixed_values(model, [model.coal, model.ore, model.total], is_control)
    assert actual == expected, describe_result(expected, actual)


def test_rounded_loads_need_one_wagon(is_control):
    model = pyomo.ConcreteModel()
    loads = [pyomo.Var(bounds=(0, 20), initialize=6.66666667) for _ in range(3)]
    model.coal, model.ore, model.sand = loads
    model.wagons = pyomo.Var(domain=pyomo.NonNegativeIntegers)
    model.capacity = pyomo.Constraint(expr=sum(loads) <= 20 * model.wagons)
    model.cost = pyomo.Objective(expr=model.wagons)
    expected, actual = ("optimal", 1), solve_with_fixed_values(model, loads, is_control)
    assert actual == expected, describe_result(expected, actual)
