"""P1, A1: the solution in a Pyomo model satisfies its constraints at the values of `Var.fix`.

--control makes the share a `Param`.
"""

import pyomo.environ as pyomo
import pytest
import shunter.pyomo  # noqa: F401

from support.base import describe_result


@pytest.mark.parametrize(
    ("capacity", "share", "demand", "reserve", "expected"),
    [(1e9, 0, 100, 0, ("infeasible", None)), (1e7, 1 / 3, 3_333_335, 1000, ("optimal", 50))],
)
def test_pyomo_solution_moves_fixed_variable(
    is_control, capacity, share, demand, reserve, expected
):
    model = pyomo.ConcreteModel()
    model.flow, model.uses_reserve = pyomo.Var(bounds=(0, None)), pyomo.Var(domain=pyomo.Binary)
    if is_control:
        model.share = pyomo.Param(initialize=share)
    else:
        model.share = pyomo.Var(bounds=(0, 1))
        model.share.fix(share)
    model.demand = pyomo.Constraint(expr=model.flow + reserve * model.uses_reserve >= demand)
    model.limit = pyomo.Constraint(expr=model.flow <= capacity * model.share)
    model.cost = pyomo.Objective(expr=50 * model.uses_reserve)
    solver = pyomo.SolverFactory("shunter")
    solver.solve(model, options={"threads": 1})
    actual = solver.result.job.status, solver.result.job.objective
    assert actual == expected, describe_result(
        expected, f"{actual}, with a slack of {model.limit.uslack()} in limit"
    )
