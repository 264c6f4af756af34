"""A submit with a used `--request-id` and another `--start` succeeds, and drops that start.

With --control, the second command has a new request id.
"""

import pytest

from support.base import describe_result, require
from support.cluster import Cluster
from support.commands import require_success, run_shunter
from support.models import create_market_split

MODEL = "Minimize\n cost: crews\nSubject To\n cover: crews >= 1\nGeneral\n crews\nEnd\n"


@pytest.fixture
def cluster(directory):
    with Cluster(directory, 3, command_timeout_seconds=150, request_timeout_seconds=12) as cluster:
        cluster.bootstrap_cluster()
        cluster.api.wait_for_path("/readyz")
        yield cluster


def test_repeated_submit_drops_start(cluster, directory, is_control):
    model, start = directory / "week12.lp", directory / "plan.sol"
    model.write_text(MODEL)
    command = ["submit", model, "--start", start, "--request-id"]
    start.write_text("crews 100\n")
    require_success(cluster.run_command(*command, "week12"))
    start.write_text("crews 7\n")
    job = cluster.run_command(*command, "week12b" if is_control else "week12")
    assert job["objective"] == 7, describe_result(
        "the objective 7", f"{job['objective']}, with the start {job['start']}"
    )


def test_new_reference_of_change_penalty_is_a_conflict(cluster, directory):
    """The start defines the objective here, so another start is another model."""
    model, start = directory / "week12.lp", directory / "plan.sol"
    model.write_text(MODEL)
    command = ["submit", model, "--start", start, "--change-penalty", 5, "--request-id", "week12"]
    start.write_text("crews 100\n")
    job_id = require_success(cluster.run_command(*command))["job_id"]
    start.write_text("crews 7\n")
    assert cluster.run_command(*command).get("error") == "conflict"
    start.write_text("crews 100\n")
    job = require_success(cluster.run_command(*command))
    assert (job["job_id"], job["objective"]) == (job_id, 100)


def test_repeated_solve_overwrites_better_plan(cluster, directory, is_control):
    model, plan = directory / "week12.lp", directory / "plan.sol"
    model_text, best_plan = create_market_split(8, 70, seed=1)
    model.write_text(model_text)
    cluster.start_worker("a", "--name", "a")
    command = ["solve", model, "--time-limit", 2, "--start", plan, "--solution", plan]
    plan.write_text("duty_0_a 0\n")
    first = require_success(cluster.run_command(*command, "--request-id", "week12"))
    require(first["objective"], f"the first run must end with an objective above 0: {first}")
    plan.write_text(best_plan)
    require(
        require_success(run_shunter("check", model, plan, timeout_seconds=150))["objective"] == 0,
        "the plan is not optimal",
    )
    request_id = "week12b" if is_control else "week12"
    cluster.run_command(*command, "--request-id", request_id)
    actual = require_success(run_shunter("check", model, plan, timeout_seconds=150))["objective"]
    assert actual == 0, describe_result("plan.sol keeps the objective 0", actual)


def test_repeated_submit_drops_replace(cluster, directory, is_control):
    model, start = directory / "week12.lp", directory / "plan.sol"
    model.write_text(MODEL)
    start.write_text("crews 7\n")
    old_id = require_success(cluster.run_command("submit", model, "--start", start))["job_id"]
    require_success(cluster.run_command("submit", model, "--request-id", "replan"))
    options = ["--request-id", "replan2" if is_control else "replan", "--start-job", old_id]
    job = cluster.run_command("submit", model, *options, "--replace")
    actual = job.get("error") or (job["status"], job["objective"])
    expected = ["conflict", ("running", 7)]
    assert actual in expected, describe_result(f"one of {expected}", actual)
