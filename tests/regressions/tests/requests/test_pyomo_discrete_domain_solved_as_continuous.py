"""P1: a Pyomo variable whose domain is a discrete set gets an `optimal` value outside that set.

A refusal that names the variable also passes. --control uses a domain of consecutive integers.
"""

import pyomo.environ as pyomo
import pytest
import shunter.pyomo  # noqa: F401
from shunter import ShunterError


@pytest.mark.parametrize(
    "create_domain",
    [lambda: pyomo.RangeSet(0, 55, 5), lambda: pyomo.Set(initialize=[0, 15, 20, 45])],
    ids=["range_with_step", "listed_values"],
)
def test_pyomo_discrete_domain_solved_as_continuous(is_control, create_domain):
    model = pyomo.ConcreteModel()
    model.minutes = pyomo.RangeSet(0, 55) if is_control else create_domain()
    model.departure = pyomo.Var(within=model.minutes)
    model.ready = pyomo.Constraint(expr=model.departure >= 17.5)
    model.earliest = pyomo.Objective(expr=model.departure)
    try:
        results = pyomo.SolverFactory("shunter").solve(model, options={"threads": 1})
    except ShunterError as error:
        assert "departure" in error.message
        return
    assert pyomo.check_optimal_termination(results)
    assert model.departure.value == (18 if is_control else 20)
