"""The Pyomo plugin returned no dual for a constraint whose row label is the name of a variable."""

import pyomo.environ as pyomo
import pytest
import shunter.pyomo  # noqa: F401


@pytest.mark.parametrize("name", ["c_l_demand_", "r_l_capacity_", "r_u_capacity_"])
def test_pyomo_variable_hides_dual_of_row(name):
    model = pyomo.ConcreteModel()
    model.add_component(name, first := pyomo.Var(bounds=(0, 10)))
    model.second = pyomo.Var(bounds=(0, 10))
    model.demand = pyomo.Constraint(expr=first + model.second >= 5)
    model.capacity = pyomo.Constraint(expr=(1, first, 3))
    model.cost = pyomo.Objective(expr=first + 4 * model.second)
    model.dual = pyomo.Suffix(direction=pyomo.Suffix.IMPORT)
    solver = pyomo.SolverFactory("shunter")
    solver.solve(model, options={"threads": 1}, symbolic_solver_labels=True)
    assert (first.value, model.second.value) == (3, 2)
    assert [model.dual.get(row) for row in (model.demand, model.capacity)] == [4, -3]
