"""Y12: `compare` identifies the variables of Pyomo jobs by their keys, and not by their labels."""

import pyomo.environ as pyomo
import shunter.pyomo  # noqa: F401


def solve_model(cluster, demands):
    model = pyomo.ConcreteModel()
    model.duties = pyomo.Var(list(demands), bounds=lambda _, train: (demands[train], None))
    model.cost = pyomo.Objective(expr=sum(model.duties.values()))
    pyomo.SolverFactory("shunter").solve(model, options={"cluster": cluster.config_path})


def test_compare_ignores_variable_keys(cluster):
    for demands in [{"ICE 1": 3}, {"ICE-1": 3}, {"ICE 1": 3, "ICE-1": 0}]:
        solve_model(cluster, demands)
    jobs = cluster.run_command("compare", 1, 2, 3)["jobs"]
    assert [job["changed_variable_count"] for job in jobs] == [2, 0]
