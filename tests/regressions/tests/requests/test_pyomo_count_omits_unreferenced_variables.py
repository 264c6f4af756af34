"""A7: the count of a Pyomo model includes the integer variables that have no coefficient."""

import pyomo.environ as pyomo
import shunter.pyomo


def test_pyomo_count_omits_unreferenced_variables():
    model = pyomo.ConcreteModel()
    model.duty = pyomo.Var([1, 2, 3], domain=pyomo.Binary)
    model.spare, model.hours = pyomo.Var(domain=pyomo.Integers, bounds=(-1, 3)), pyomo.Var()
    model.cost = pyomo.Objective(expr=4 * model.duty[1] + 5 * model.duty[2] + 0 * model.duty[3])
    model.choice = pyomo.Constraint(expr=model.duty[1] + model.duty[2] <= 1)
    model.inactive = pyomo.Block()
    model.inactive.duty = pyomo.Var(domain=pyomo.Binary)
    model.inactive.deactivate()
    solver = shunter.pyomo.Shunter(count=True, threads=1)
    solver.solve(model)
    assert solver.result.job.solution_count == 3 * 2 * 5
