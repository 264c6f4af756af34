"""A Pyomo relax_rows pattern must match constraints whose LP labels collide."""

from support.base import IS_CONTROL, describe_result


def test_pyomo_wildcard_skips_rows_with_colliding_labels(directory):
    import pyomo.environ as pyomo
    import shunter.pyomo  # noqa: F401

    trains, days = ["ICE 1", "ICE-2" if IS_CONTROL else "ICE-1", "IC 3"], ["Mon", "Tue"]
    model = pyomo.ConcreteModel()
    model.run = pyomo.Var(trains, days, within=pyomo.Binary)
    model.cover = pyomo.Constraint(trains, days, rule=lambda m, train, day: m.run[train, day] >= 1)
    model.fleet = pyomo.Constraint(expr=sum(model.run[train, "Mon"] for train in trains) <= 1)
    model.cost = pyomo.Objective(expr=sum(model.run.values()))
    solver = pyomo.SolverFactory("shunter")
    solver.solve(model, options={"threads": 1, "relax_rows": "cover[*,Mon]=100"})
    outcome = (solver.result.job.status, solver.result.job.objective)
    assert outcome == ("optimal", 204), describe_result(("optimal", 204), outcome)
