"""A Pyomo row with a zero coefficient and a fixed continuous variable raises a ValueError.

--control gives the free variables initial values.
"""

import pyomo.environ as pyomo
import shunter.pyomo  # noqa: F401


def test_pyomo_zero_coefficient_beside_fixed_variable_raises(is_control):
    model = pyomo.ConcreteModel()
    model.wagons = pyomo.Var(
        [0, 1], domain=pyomo.NonNegativeIntegers, initialize=0 if is_control else None
    )
    model.tonnage = pyomo.Var()
    model.tonnage.fix(40.004)
    capacity = sum(size * model.wagons[index] for index, size in enumerate([20, 0]))
    model.capacity = pyomo.Constraint(expr=capacity >= model.tonnage)
    model.cost = pyomo.Objective(expr=sum(model.wagons.values()))
    pyomo.SolverFactory("shunter").solve(model, options={"threads": 1})
    assert model.wagons[0].value == 3
