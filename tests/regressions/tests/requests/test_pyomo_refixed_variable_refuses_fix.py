"""`fix=result.values` is refused once a variable that `Var.fix` sets has another value."""

import pyomo.environ as pyomo
import shunter.pyomo

from support.base import describe_result


def test_pyomo_refixed_variable_refuses_fix(is_control):
    model = pyomo.ConcreteModel()
    model.duty = pyomo.Var([1, 2, 3], domain=pyomo.Binary)
    model.demand = pyomo.Var()
    model.cost = pyomo.Objective(expr=sum(index * model.duty[index] for index in model.duty))
    model.cover = pyomo.Constraint(expr=sum(model.duty.values()) >= model.demand)
    solver = shunter.pyomo.Shunter(threads=1)
    model.demand.fix(3 if is_control else 2)
    solver.solve(model)
    model.demand.fix(3)
    solver.solve(model, options={"fix": solver.result.values})
    objective = solver.result.job.objective
    assert objective == 6, describe_result(6, objective)
