"""PuLP and Pyomo models with a decimal constant in an integer row must keep their feasible points."""

from support.base import IS_CONTROL, describe_result

# Departures are whole hours. The control uses fractions that are exact in binary.
SETUP_HOURS, LATEST_HOUR = (0.25, 2.25) if IS_CONTROL else (0.3, 2.3)
ROWS = {
    "equation": (lambda hour: hour + SETUP_HOURS == LATEST_HOUR, 2),
    "inequality": (lambda hour: hour + SETUP_HOURS <= LATEST_HOUR, 2),
}


def solve_with_pulp(create_row):
    import pulp
    from shunter.pulp import Shunter

    problem = pulp.LpProblem("week", pulp.LpMaximize)
    hour = getattr(problem, "add_variable", pulp.LpVariable)("departure", 0, 23, "Integer")
    problem += hour
    problem += create_row(hour), "arrival"
    solver = Shunter(msg=False, threads=1)
    problem.solve(solver)
    return solver.result.job.status, hour.varValue


def solve_with_pyomo(create_row):
    import pyomo.environ as pyomo
    import shunter.pyomo  # noqa: F401

    model = pyomo.ConcreteModel()
    model.departure = pyomo.Var(within=pyomo.Integers, bounds=(0, 23))
    model.objective = pyomo.Objective(expr=model.departure, sense=pyomo.maximize)
    model.arrival = pyomo.Constraint(expr=create_row(model.departure))
    solver = pyomo.SolverFactory("shunter")
    solver.solve(model, options={"threads": 1})
    return solver.result.job.status, model.departure.value


def test_plugins_report_feasible_model_as_infeasible(directory):
    outcomes = {}
    for name, (create_row, optimum) in ROWS.items():
        # The row holds at the optimum in floating point, and also in decimal arithmetic.
        assert create_row(optimum)
        outcomes[f"PuLP {name}"] = solve_with_pulp(create_row)
        outcomes[f"Pyomo {name}"] = solve_with_pyomo(create_row)
    is_correct = all(outcome == ("optimal", 2) for outcome in outcomes.values())
    assert is_correct, describe_result("optimal 2 for each model", outcomes)
