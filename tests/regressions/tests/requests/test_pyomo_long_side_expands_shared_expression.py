"""A Pyomo model whose named expressions refer to each other is solved, whatever its sides.

The balance of each week uses that of the previous week twice. The opening balance gives the row
a side of 17 digits. With --control, the opening balance is 0.
"""

import pyomo.environ as pyo
import shunter.pyomo  # noqa: F401
from pyomo.core.base.expression import ExpressionData

WEEK_COUNT = 52
MAX_EXPANSION_COUNT = 100 * WEEK_COUNT**2


def test_pyomo_long_side_expands_shared_expression(is_control, monkeypatch):
    model, weeks = pyo.ConcreteModel(), range(WEEK_COUNT)
    model.deposit = pyo.Var(weeks, domain=pyo.Integers, bounds=(0, 10))
    model.balance = pyo.Expression(weeks)
    previous, target = (0, 16) if is_control else (3, 21)
    for week in weeks:
        model.balance[week] = previous + 0.01 * previous + model.deposit[week]
        previous = model.balance[week]
    model.target = pyo.Constraint(expr=previous >= target)
    model.cost = pyo.Objective(expr=sum(model.deposit.values()))
    expansion_count = 0

    def count_expansion(_):
        nonlocal expansion_count
        expansion_count += 1
        assert expansion_count <= MAX_EXPANSION_COUNT
        return True

    monkeypatch.setattr(ExpressionData, "is_named_expression_type", count_expansion)
    solver = pyo.SolverFactory("shunter")
    solver.solve(model, options={"threads": 1})
    assert (solver.result.job.status, solver.result.job.objective) == ("optimal", 10)
