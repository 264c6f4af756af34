"""Y12, J22: a Pyomo variable matches itself, and no other, in the next week's model."""

from contextlib import nullcontext

import pyomo.environ as pyomo
import pytest
import shunter.pyomo

from support.base import describe_result, require
from support.up import UpCluster


def solve_week(costs, options):
    """Selects one duty of `costs`. Returns its index, and the job's status."""
    model = pyomo.ConcreteModel()
    model.duty = pyomo.Var(list(costs), domain=pyomo.Binary)
    model.cost = pyomo.Objective(expr=sum(cost * model.duty[key] for key, cost in costs.items()))
    model.cover = pyomo.Constraint(expr=sum(model.duty.values()) == 1)
    solver = pyomo.SolverFactory("shunter")
    solver.solve(model, options=options)
    return next(key for key in costs if model.duty[key].value == 1), solver.result.job


def test_added_variable_keeps_reference_of_change_penalty(directory, is_control):
    added_index = "ICE 2" if is_control else "ICE-1"
    with UpCluster(
        directory / "cluster",
        *("--replicas", 1, "--workers", 1, "--threads", 1),
        startup_timeout_seconds=30,
    ) as cluster:
        options = {"cluster": cluster.config_path}
        duty, job = solve_week({"ICE 1": 10, "RE 7": 20}, options)
        require(duty == "ICE 1", f"the first plan has the duty {duty}")
        options |= {"start_job": job.job_id, "change_penalty": 100}
        duty, job = solve_week({"ICE 1": 10, "RE 7": 9, added_index: 30}, options)
    expected, actual = ("ICE 1", 10, 0), (duty, job.objective, job.plan["change_count"])
    assert actual == expected, describe_result(expected, actual)


def check_replaced_variable(directory, is_control, create_start):
    new_index = "ICE 2" if is_control else "ICE-1"
    with UpCluster(
        directory / "cluster",
        *("--replicas", 1, "--workers", 1, "--threads", 1),
        startup_timeout_seconds=30,
    ) as cluster:
        options = {"cluster": cluster.config_path}
        _, job = solve_week({"ICE 1": 10, "RE 7": 20}, options)
        options |= {**create_start(cluster.config_path, job.job_id), "change_penalty": 100}
        duty, _ = solve_week({new_index: 10, "RE 7": 9}, options)
    assert duty == "RE 7", describe_result("RE 7", duty)


def test_replaced_variable_takes_no_value_from_start_job(directory, is_control):
    check_replaced_variable(directory, is_control, lambda _, job_id: {"start_job": job_id})


def test_replaced_variable_takes_no_value_from_file(directory, is_control):
    def download_start(cluster_file, job_id):
        values = shunter.Client(cluster_file).get_solution(job_id).values
        path = directory / "start.sol"
        path.write_text("=obj= 0\n" + "".join(f"{name} {x}\n" for name, x in values.items()))
        return {"start": path}

    with nullcontext() if is_control else pytest.raises(shunter.ShunterError, match="match_labels"):
        check_replaced_variable(directory, is_control, download_start)
