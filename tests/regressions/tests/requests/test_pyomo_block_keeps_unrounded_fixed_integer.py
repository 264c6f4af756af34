"""P1, A29: an integer that `Var.fix` has set within 1e-5 of an integer counts as that integer.

The solved block uses a fixed variable of its parent. With --control, the whole model is solved.
"""

import pyomo.environ as pyo
import shunter.pyomo  # noqa: F401


def test_pyomo_block_keeps_unrounded_fixed_integer(is_control):
    model = pyo.ConcreteModel()
    model.is_open = pyo.Var(domain=pyo.Binary)
    model.depot = depot = pyo.Block()
    depot.trains = pyo.Var(domain=pyo.NonNegativeIntegers)
    depot.profit = pyo.Objective(expr=depot.trains, sense=pyo.maximize)
    depot.capacity = pyo.Constraint(expr=depot.trains <= 25 * model.is_open)
    model.is_open.fix(0.9999999, skip_validation=True)
    solver = pyo.SolverFactory("shunter")
    solver.solve(model if is_control else depot, options={"threads": 1})
    assert (solver.result.job.status, depot.trains.value) == ("optimal", 25)
