"""Y10: the options of a Pyomo solver override `timelimit` and `logfile` of its `solve`.

--control gives the solver neither option.
"""

import pyomo.environ as pyomo
import shunter.pyomo  # noqa: F401


def test_pyomo_timelimit_loses_to_solver_options(is_control, tmp_path):
    model = pyomo.ConcreteModel()
    model.wagons = pyomo.Var(domain=pyomo.NonNegativeIntegers)
    model.demand = pyomo.Constraint(expr=model.wagons >= 3)
    model.cost = pyomo.Objective(expr=model.wagons)
    options = {} if is_control else {"time_limit": 900, "log_file": tmp_path / "solver.log"}
    solver = pyomo.SolverFactory("shunter", options={"threads": 1, **options})
    solver.solve(model, timelimit=600, logfile=tmp_path / "call.log")
    assert solver.result.job.fields["options"]["time_limit"] == 600
    assert [path.name for path in tmp_path.glob("*.log")] == ["call.log"]
    solver.solve(model)
    assert solver.result.job.fields["options"]["time_limit"] == options.get("time_limit")
