"""P1, A2: with a binary that `Var.fix` has set, a big-M row loses its margin of 1e-6.

`check` refuses the reported optimum. --control fixes the binary with the option `fix`.
"""

import pyomo.environ as pyomo
import pytest
import shunter.pyomo  # noqa: F401

from support.plugins import expect_ambiguous_side

BIG_M, MARGIN = 1e9, 1e-6


@pytest.mark.parametrize("limit", [2, 10])
def test_pyomo_fixed_binary_drops_big_m_margin(is_control, limit):
    model = pyomo.ConcreteModel()
    model.delay = pyomo.Var(domain=pyomo.NonNegativeIntegers)
    model.is_early = pyomo.Var(domain=pyomo.Binary)
    activity = model.delay + (BIG_M + MARGIN) * model.is_early
    model.deadline = pyomo.Constraint(expr=activity <= limit + BIG_M)
    model.latest = pyomo.Objective(expr=model.delay, sense=pyomo.maximize)
    options = {"threads": 1}
    if is_control:
        options["fix"] = {"is_early": 1}
    else:
        model.is_early.fix(1)
    with expect_ambiguous_side("deadline", limit, not is_control):
        pyomo.SolverFactory("shunter").solve(model, options=options)
        assert model.delay.value == limit - 1
