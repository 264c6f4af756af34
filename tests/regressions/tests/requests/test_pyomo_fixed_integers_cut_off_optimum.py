"""P1, A2: `Var.fix` of integer variables with decimal coefficients cuts off the optimum.

--control fixes the same values with the option `fix`.
"""

import pyomo.environ as pyomo
import pytest
import shunter.pyomo  # noqa: F401


def solve_with_fixed_values(model, variables, is_control):
    solver, options = pyomo.SolverFactory("shunter"), {"threads": 1}
    if is_control:
        options["fix"] = {variable.name: variable.value for variable in variables}
    else:
        for variable in variables:
            variable.fix()
    solver.solve(model, options=options)
    return solver.result.job.status, solver.result.job.objective


@pytest.mark.parametrize("is_equation", [False, True], ids=["inequality", "equation"])
def test_exactly_feasible_budget_stays_feasible(is_control, is_equation):
    model = pyomo.ConcreteModel()
    contracts = [pyomo.Var(domain=pyomo.Binary, initialize=1) for _ in range(3)]
    model.north, model.south, model.east = contracts
    model.leases = pyomo.Var(domain=pyomo.NonNegativeIntegers)
    cost = 17474584.76 * model.north + 1045227.07 * model.south + 15942897.08 * model.east
    cost += 250000 * model.leases
    model.budget = pyomo.Constraint(
        expr=cost == 35462708.91 if is_equation else cost <= 35462708.91
    )
    model.fleet = pyomo.Objective(expr=model.leases, sense=pyomo.maximize)
    assert solve_with_fixed_values(model, contracts, is_control) == ("optimal", 4)


def test_own_solution_with_rounded_coefficient_stays_feasible(is_control):
    model = pyomo.ConcreteModel()
    model.shifts = pyomo.Var(domain=pyomo.Integers, bounds=(3, 9))
    model.crews = pyomo.Var(domain=pyomo.NonNegativeIntegers)
    model.staffing = pyomo.Constraint(expr=0.66666667 * model.shifts <= model.crews)
    model.cost = pyomo.Objective(expr=model.crews)
    pyomo.SolverFactory("shunter").solve(model, options={"threads": 1})
    expected = ("optimal", model.crews.value)
    assert solve_with_fixed_values(model, [model.shifts], is_control) == expected


def test_decimal_durations_beside_epoch_time(is_control):
    """A regression of ec29237, with fixed continuous variables. The durations add up to 60,000."""
    model = pyomo.ConcreteModel()
    values = [1.7e12, 14587.1, 16837.3, 28575.6, 1.7e12 + 360_000]
    variables = [pyomo.Var(initialize=value) for value in values]
    model.arrival, model.dwell, model.shunt, model.brake, model.closure = variables
    model.slot = pyomo.Var(domain=pyomo.Integers, bounds=(0, 100))
    model.window = pyomo.Constraint(expr=sum(variables[:4]) + 60_000 * model.slot <= model.closure)
    model.latest = pyomo.Objective(expr=model.slot, sense=pyomo.maximize)
    assert solve_with_fixed_values(model, variables, is_control) == ("optimal", 5)
