"""A complete feasible start must be kept when the command that brings it also stops the job."""

import pytest

from support.cluster import Cluster
from support.commands import require_success
from support.models import create_market_split

OPTIMUM = 100


@pytest.fixture
def cluster(directory):
    with Cluster(directory, command_timeout_seconds=90) as cluster:
        cluster.bootstrap_cluster()
        yield cluster


def test_feasible_start_is_dropped_when_job_stops(cluster, is_control):
    model_text, start_text = create_market_split(7, 60, seed=1)
    model = cluster.write_file("model.lp", model_text.replace(" cost: ", f" cost: {OPTIMUM} + "))
    start = cluster.write_file("best.sol", start_text.replace("=obj= 0", f"=obj= {OPTIMUM}"))
    cluster.start_workers(1)
    results = {}

    def record_result(name, *arguments):
        """A refusal is a correct outcome too. An acknowledgement must include the start."""
        status = cluster.run_command(*arguments, "--start", start)
        exit_code = status["exit_code"]
        results[name] = status["objective"] if exit_code == 0 else "refused"
        if exit_code == 0:
            require_success(cluster.run_command("cancel", status["job_id"]))

    def submit_and_wait_for_solution():
        job_id = require_success(cluster.run_command("submit", model))["job_id"]
        cluster.api.wait_for_status(
            job_id,
            lambda job: job["gap"] is not None and job["gap"] < 0.5 and job["elapsed_seconds"] > 1,
            "a gap below 0.5",
        )
        return job_id

    gap, time_limit = ("0.000001", "1000") if is_control else ("0.5", "0.5")
    record_result("update --gap", "update", submit_and_wait_for_solution(), "--gap", gap)
    record_result(
        "update --time-limit", "update", submit_and_wait_for_solution(), "--time-limit", time_limit
    )
    job_id = submit_and_wait_for_solution()
    require_success(
        cluster.run_command(
            *(["cancel", job_id] if is_control else ["update", job_id, "--gap", gap])
        )
    )
    record_result("resume", "resume", job_id)
    record_result(
        "submit --time-limit", "submit", model, "--time-limit", "1000" if is_control else "0"
    )
    assert all(value in (OPTIMUM, "refused") for value in results.values()), (
        f"expected: objective {OPTIMUM}, that of the start, after each command; actual: {results}"
    )
