"""J21, Y18: a complete, feasible plan is accepted after Pyomo has added its constant column."""

import datetime

import pyomo.environ as pyomo
import shunter.pyomo  # noqa: F401

from support.base import describe_result, require
from support.up import UpCluster


def test_start_job_is_accepted_after_var_fix(directory, is_control):
    model = pyomo.ConcreteModel()
    model.duty = pyomo.Var(["A", "B"], domain=pyomo.Binary)
    model.cost = pyomo.Objective(expr=12 * model.duty["A"] + 10 * model.duty["B"])
    model.cover = pyomo.Constraint(expr=model.duty["A"] + model.duty["B"] == 1)
    solver = pyomo.SolverFactory("shunter")
    with UpCluster(
        directory / "cluster",
        *("--replicas", 1, "--workers", 1, "--threads", 1),
        startup_timeout_seconds=30,
    ) as cluster:
        options = {"cluster": cluster.config_path}
        solver.solve(model, options=options)
        require(model.duty["B"].value == 1, "the first plan does not have duty B")
        if is_control:
            options["fix"] = {"duty(B)": 1}
        else:
            model.duty["B"].fix()
        options |= {"start_job": solver.result.job.job_id, "deadline": datetime.datetime.now()}
        solver.solve(model, options=options)
    job = solver.result.job
    expected, actual = (
        (10, "accepted", []),
        (job.objective, job.fields["start"]["outcome"], job.warnings),
    )
    assert actual == expected, describe_result(expected, actual)
