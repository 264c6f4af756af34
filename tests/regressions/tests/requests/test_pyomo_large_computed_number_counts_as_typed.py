"""P1, A3: the Pyomo plugin takes a computed number above 9e9 as typed, and cuts off the optimum.

With --control, the budget is the typed decimal.
"""

import pyomo.environ as pyomo
import shunter.pyomo  # noqa: F401

from support.plugins import expect_ambiguous_side


def test_pyomo_large_computed_number_counts_as_typed(is_control):
    budget = 206591085044.64 if is_control else 206591085044.63998
    model = pyomo.ConcreteModel()
    model.budget = pyomo.Param(initialize=budget, mutable=True)
    model.expenses = pyomo.Param(initialize=206591084748.24, mutable=True)
    model.unit_count = pyomo.Var(domain=pyomo.NonNegativeIntegers)
    model.limit = pyomo.Constraint(expr=model.unit_count <= (model.budget - model.expenses) / 12.35)
    model.objective = pyomo.Objective(expr=model.unit_count, sense=pyomo.maximize)
    with expect_ambiguous_side("limit", 24, not is_control):
        pyomo.SolverFactory("shunter").solve(model, options={"threads": 1})
        assert model.unit_count.value == 24
