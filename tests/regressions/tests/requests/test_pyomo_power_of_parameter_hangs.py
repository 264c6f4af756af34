"""The Pyomo plugin evaluates powers of a mutable parameter as exact fractions, for minutes to hours.

The test limits the size of those fractions. --control makes the parameter immutable.
"""

import math

import pyomo.environ as pyomo
import shunter.pyomo  # noqa: F401

HOUR_COUNT = 8760
MAX_OPERAND_BITS = 50_000


def test_pyomo_power_of_parameter_hangs(is_control, monkeypatch):
    original_gcd = math.gcd

    def compute_limited_gcd(*operands):
        bit_count = max(operand.bit_length() for operand in operands)
        assert bit_count <= MAX_OPERAND_BITS
        return original_gcd(*operands)

    monkeypatch.setattr(math, "gcd", compute_limited_gcd)
    model = pyomo.ConcreteModel()
    model.rate = pyomo.Param(initialize=0.05 / HOUR_COUNT, mutable=not is_control)
    model.wagons = pyomo.Var(domain=pyomo.NonNegativeIntegers)
    revenue = sum(10 / (1 + model.rate) ** hour for hour in range(HOUR_COUNT))
    model.budget = pyomo.Constraint(expr=1000 * model.wagons <= revenue)
    model.fleet = pyomo.Objective(expr=model.wagons, sense=pyomo.maximize)
    pyomo.SolverFactory("shunter").solve(model, options={"threads": 1})
    assert model.wagons.value == 85
