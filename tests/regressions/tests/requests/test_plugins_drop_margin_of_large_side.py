"""P1, A1: the plugins round a one-digit margin off a large side, and the optimum violates that row.

--control uses the limit 1,000.
"""

import pulp
import pyomo.environ as pyomo
import pytest
import shunter.pyomo  # noqa: F401
from shunter.pulp import Shunter

pytestmark = pytest.mark.parametrize(
    ("limit", "margin"), [(5_000_000, 1e-7), (604_800, 1e-8), (100_000_000, 5e-7)]
)


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_pulp_keeps_margin(is_control, limit, margin):
    limit = 1000 if is_control else limit
    problem = pulp.LpProblem("departure", pulp.LpMaximize)
    seconds = pulp.LpVariable("seconds", 0, None, pulp.LpInteger)
    problem += seconds
    problem += seconds <= limit - margin
    problem.solve(Shunter(msg=False, threads=1))
    assert seconds.value() == limit - 1


def test_pyomo_keeps_margin(is_control, limit, margin):
    limit = 1000 if is_control else limit
    model = pyomo.ConcreteModel()
    model.seconds = pyomo.Var(domain=pyomo.NonNegativeIntegers)
    model.deadline = pyomo.Constraint(expr=model.seconds <= limit - margin)
    model.latest = pyomo.Objective(expr=model.seconds, sense=pyomo.maximize)
    pyomo.SolverFactory("shunter").solve(model, options={"threads": 1})
    assert model.seconds.value == limit - 1
