"""P1, A3: the Pyomo plugin takes a parameter such as 2/3 as a decimal, and cuts off the optimum.

--control states the limit as a number.
"""

import math

import pyomo.environ as pyomo
import pytest
import shunter.pyomo  # noqa: F401

from support.plugins import expect_ambiguous_side

#: The function for the limit, its three parameters, and its exact value.
CASES = {
    "thirds": (lambda a, b, c: (a * c - b) / 0.1, (2193343203, 1462228781.3, 2 / 3), 207),
    "hours": (lambda a, b, c: a / c - b, (1178138719.4, 4241299389492, 1 / 3600), 348),
    "minutes": (lambda a, b, c: (a - b) / c, (1121228338.1, 1121228333.7, 1 / 60), 264),
    "product": (lambda a, b, c: (a * c - b) * 10, (2193343203, 1462228781.3, 2 / 3), 207),
    "root": (
        lambda a, b, c: (a / c - b + 0.7) * 10,
        (3000067000 * math.sqrt(2), 3000066996.7, math.sqrt(2)),
        40,
    ),
}


@pytest.mark.parametrize("case_name", CASES)
def test_pyomo_computed_parameter_cuts_off_optimum(is_control, case_name):
    build_limit, values, expected = CASES[case_name]
    model = pyomo.ConcreteModel()
    model.data = pyomo.Param(range(3), initialize=dict(enumerate(values)), mutable=True)
    model.step_count = pyomo.Var(domain=pyomo.NonNegativeIntegers)
    limit = expected if is_control else build_limit(*model.data.values())
    model.window = pyomo.Constraint(expr=model.step_count <= limit)
    model.objective = pyomo.Objective(expr=model.step_count, sense=pyomo.maximize)
    with expect_ambiguous_side("window", expected, case_name == "root" and not is_control):
        pyomo.SolverFactory("shunter").solve(model, options={"threads": 1})
        assert model.step_count.value == expected
