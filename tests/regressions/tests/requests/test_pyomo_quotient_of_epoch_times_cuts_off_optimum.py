"""P1, A3: the Pyomo plugin evaluates a sum inside a function in binary, and cuts off the optimum.

--control uses times near 0.
"""

import pyomo.environ as pyomo
import pytest
import shunter.pyomo  # noqa: F401

LIMIT_BUILDERS = {
    "quotient": lambda duration: duration / 0.1,
    "divisor": lambda duration: 297 * 0.3 / (30 - duration),
    "absolute_value": lambda duration: abs(-duration) * 10,
    "power": lambda duration: (duration * 10) ** 2 / 297,
    "square_root": lambda duration: pyomo.sqrt(duration * 2970),
    "floor": lambda duration: duration * 10 + pyomo.floor(duration) - 29,
}


@pytest.mark.parametrize("is_parameter", [True, False])
@pytest.mark.parametrize("function_name", LIMIT_BUILDERS)
def test_pyomo_quotient_of_epoch_times_cuts_off_optimum(is_control, function_name, is_parameter):
    times = dict(enumerate((0.4, 30.1) if is_control else (1_700_000_000.4, 1_700_000_030.1)))
    model = pyomo.ConcreteModel()
    if is_parameter:
        model.times = pyomo.Param([0, 1], initialize=times, mutable=True)
    else:
        model.times = pyomo.Var([0, 1], initialize=times)
        model.times.fix()
    model.step_count = pyomo.Var(domain=pyomo.NonNegativeIntegers)
    limit = LIMIT_BUILDERS[function_name](model.times[1] - model.times[0])
    model.window = pyomo.Constraint(expr=model.step_count <= limit)
    model.objective = pyomo.Objective(expr=model.step_count, sense=pyomo.maximize)
    pyomo.SolverFactory("shunter").solve(model, options={"threads": 1})
    assert model.step_count.value == 297
