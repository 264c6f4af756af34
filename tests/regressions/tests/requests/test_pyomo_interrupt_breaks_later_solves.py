"""After Ctrl-C during a Pyomo solve, as in a notebook, the process can solve again.

SIGINT arrives when the solve first visits a named expression. With --control, it does not.
"""

import contextlib
import signal

import pyomo.environ as pyo
import shunter.pyomo  # noqa: F401
from pyomo.core.base.expression import ExpressionData
from pyomo.core.expr import identify_variables


def test_pyomo_interrupt_breaks_later_solves(is_control, monkeypatch):
    model = pyo.ConcreteModel()
    model.trains = pyo.Var(domain=pyo.NonNegativeIntegers)
    model.hours = pyo.Expression(expr=3 * model.trains)
    model.profit = pyo.Objective(expr=model.trains, sense=pyo.maximize)
    model.capacity = pyo.Constraint(expr=model.hours <= 75)
    solver = pyo.SolverFactory("shunter")
    # The other tests keep the original visitor.
    monkeypatch.setattr(identify_variables, "visitor", type(identify_variables.visitor)())

    def interrupt_solve(_):
        if not is_control:
            signal.default_int_handler(signal.SIGINT, None)
        return True

    with monkeypatch.context() as patch, contextlib.suppress(KeyboardInterrupt):
        patch.setattr(ExpressionData, "is_named_expression_type", interrupt_solve)
        solver.solve(model, options={"threads": 1})
    solver.solve(model, options={"threads": 1})
    assert (solver.result.job.status, model.trains.value) == ("optimal", 25)
