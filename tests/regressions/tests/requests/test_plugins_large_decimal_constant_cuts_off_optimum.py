"""P1, A2: the plugins lose the optimum of an integer row whose decimal constants exceed 1e7.

--control divides the constants and the coefficient by 1,000.
"""

import random

import pulp
import pyomo.environ as pyomo
import pytest
import shunter.pyomo  # noqa: F401
from shunter import ShunterError
from shunter.pulp import Shunter
from shunter.sides import Operand, is_integer_for_solver, resolve_integer_side


@pytest.fixture
def build_budget_row(is_control):
    # The budget is exactly both costs and 4 leases.
    price, crew_cost, fuel_cost, budget = (
        (250, 36025.10382, 36061.93617, 73087.03999)
        if is_control
        else (250000, 36025103.82, 36061936.17, 73087039.99)
    )
    return lambda leases: price * leases + crew_cost + fuel_cost <= budget


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_pulp_keeps_optimum(build_budget_row):
    problem = pulp.LpProblem("fleet", pulp.LpMaximize)
    leases = pulp.LpVariable("leases", 0, None, pulp.LpInteger)
    problem += leases
    problem += build_budget_row(leases)
    problem.solve(Shunter(msg=False, threads=1))
    assert leases.value() == 4


def test_pyomo_keeps_optimum(build_budget_row):
    model = pyomo.ConcreteModel()
    model.leases = pyomo.Var(domain=pyomo.NonNegativeIntegers)
    model.budget = pyomo.Constraint(expr=build_budget_row(model.leases))
    model.fleet = pyomo.Objective(expr=model.leases, sense=pyomo.maximize)
    pyomo.SolverFactory("shunter").solve(model, options={"threads": 1})
    assert model.leases.value == 4


def resolve_side(side):
    return resolve_integer_side("budget", [1], "=", side, Operand.convert_float(side).error_unit)


def test_sides_of_random_budgets_are_rounded_or_refused():
    generator = random.Random(0)
    for _ in range(10_000):
        cents = [generator.randrange(10**9, 10**10) for _ in range(generator.randint(1, 5))]
        side = (sum(cents) + 10**8) / 100 - sum(cost / 100 for cost in cents)
        try:
            assert is_integer_for_solver(resolve_side(side)), cents
        except ShunterError:
            assert abs(side - 10**6) > 5e-8, cents


@pytest.mark.parametrize("side", [3 - 1e-6, 3 - 1e-7, 8 - 1e-7 - 5, 2.99999975, 1e8 - 1e-6])
def test_margin_of_side_stays(side):
    assert resolve_side(side) == side
