"""A26, J22, Y3: a job's solution has the variables that `Var.fix` set, so that it can be a start."""

import pyomo.environ as pyomo
import shunter.pyomo  # noqa: F401

from support.base import describe_result, require
from support.up import UpCluster


def test_start_job_keeps_duty_that_was_fixed(directory, is_control):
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
        if is_control:
            solver.solve(model, options={**options, "fix": {"duty(A)": 1}})
        else:
            model.duty["A"].fix(1)
            solver.solve(model, options=options)
            model.duty["A"].unfix()
        require(model.duty["A"].value == 1, "the first plan does not have duty A")
        options |= {"start_job": solver.result.job.job_id, "change_penalty": 100}
        solver.solve(model, options=options)
    job = solver.result.job
    expected = {"duty A": 1, "objective": 12, "change_count": 0}
    actual = {
        "duty A": model.duty["A"].value,
        "objective": job.objective,
        "change_count": job.plan["change_count"],
    }
    assert actual == expected, describe_result(expected, actual)
