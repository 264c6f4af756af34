"""A Pyomo model whose named expressions refer to each other is solved.

The balance of each week uses that of the previous week twice. With --control, it uses it once.
"""

import pyomo.environ as pyo
import shunter.pyomo  # noqa: F401
from pyomo.core.base.expression import ExpressionData
from pyomo.core.expr import identify_variables

WEEK_COUNT = 52
#: A walk that expands each named expression once for each row stays below this.
MAX_EXPANSION_COUNT = 100 * WEEK_COUNT**2


def test_pyomo_walks_shared_expression_for_each_use(is_control, monkeypatch):
    model, weeks = pyo.ConcreteModel(), range(WEEK_COUNT)
    model.deposit = pyo.Var(weeks, domain=pyo.Integers, bounds=(0, 10))
    model.balance = pyo.Expression(weeks)
    previous = 0
    for week in weeks:
        carried = 1.01 * previous if is_control else previous + 0.01 * previous
        model.balance[week] = carried + model.deposit[week]
        previous = model.balance[week]
    model.target = pyo.Constraint(expr=previous >= 16)
    model.cost = pyo.Objective(expr=sum(model.deposit.values()))
    expansion_count = 0

    def count_expansion(_):
        nonlocal expansion_count
        expansion_count += 1
        assert expansion_count <= MAX_EXPANSION_COUNT
        return True

    # An exception leaves the visitor unusable for later tests.
    monkeypatch.setattr(identify_variables, "visitor", type(identify_variables.visitor)())
    monkeypatch.setattr(ExpressionData, "is_named_expression_type", count_expansion)
    solver = pyo.SolverFactory("shunter")
    solver.solve(model, options={"threads": 1})
    assert (solver.result.job.status, solver.result.job.objective) == ("optimal", 10)
