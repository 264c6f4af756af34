"""P1, A3: a Pyomo quotient of times with over 13 digits keeps its binary error unless it is an integer.

With --control, the timestamps have 3 decimal places.
"""

import pyomo.environ as pyomo
import pytest
import shunter.pyomo  # noqa: F401

from support.plugins import expect_ambiguous_side

#: The start, the end, the step, the coefficient, the margin and the exact maximum.
CASES = {
    "fractional_side": (1791778875.7355, 1791778877.5105, 0.01, 2.5, 0, 71),
    "margin": (1736817771.9294, 1736817800.6294, 0.1, 1, 1e-6, 286),
}


@pytest.mark.parametrize("case_name", CASES)
def test_pyomo_microsecond_quotient_keeps_binary_error(is_control, case_name):
    start, end, step, coefficient, margin, expected = CASES[case_name]
    if is_control:
        start, end = (int(time * 1000) / 1000 for time in (start, end))
    model = pyomo.ConcreteModel()
    model.start = pyomo.Param(initialize=start, mutable=True)
    model.end = pyomo.Param(initialize=end, mutable=True)
    model.task_count = pyomo.Var(domain=pyomo.NonNegativeIntegers)
    side = (model.end - model.start) / step - margin
    model.window = pyomo.Constraint(expr=coefficient * model.task_count <= side)
    model.objective = pyomo.Objective(expr=model.task_count, sense=pyomo.maximize)
    with expect_ambiguous_side("window", 287, case_name == "margin" and not is_control):
        pyomo.SolverFactory("shunter").solve(model, options={"threads": 1})
        assert model.task_count.value == expected
