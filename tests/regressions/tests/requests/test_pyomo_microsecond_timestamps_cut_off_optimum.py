"""P1, A3: Pyomo parameters with over 13 digits turn off the decimal quotient, which cuts off the optimum.

With --control, the timestamps have 3 decimal places.
"""

import pyomo.environ as pyomo
import pytest
import shunter.pyomo  # noqa: F401

#: The start, the end, the step and the exact number of steps.
CASES = {
    "four_places": (1791778875.7355, 1791778877.5155, 0.01, 178),
    "microseconds": (1722011986.614851, 1722012005.214851, 0.05, 372),
}


@pytest.mark.parametrize("case_name", CASES)
def test_pyomo_microsecond_timestamps_cut_off_optimum(is_control, case_name):
    start, end, step, expected = CASES[case_name]
    if is_control:
        start, end = (int(time * 1000) / 1000 for time in (start, end))
    model = pyomo.ConcreteModel()
    model.start = pyomo.Param(initialize=start, mutable=True)
    model.end = pyomo.Param(initialize=end, mutable=True)
    model.step_count = pyomo.Var(domain=pyomo.NonNegativeIntegers)
    model.window = pyomo.Constraint(expr=model.step_count <= (model.end - model.start) / step)
    model.objective = pyomo.Objective(expr=model.step_count, sense=pyomo.maximize)
    pyomo.SolverFactory("shunter").solve(model, options={"threads": 1})
    assert model.step_count.value == expected
