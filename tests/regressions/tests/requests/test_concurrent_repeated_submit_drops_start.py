"""A repeated submit that overlaps the first one succeeds, and drops its `--start` or `--replace`.

With --control, the second submit begins after the first has returned.
"""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.base import describe_result
from support.cluster import Cluster
from support.commands import require_success

COLUMN_COUNT = 100_000
ROUND_COUNT = 8


@pytest.fixture
def cluster(directory):
    with Cluster(directory, 3, command_timeout_seconds=150, request_timeout_seconds=12) as cluster:
        cluster.bootstrap_cluster()
        cluster.api.wait_for_path("/readyz")
        yield cluster


def write_files(directory):
    """The model is large enough for the preparations of two submits to overlap."""
    model, start = directory / "week12.lp", directory / "plan.sol"
    terms = "".join(f" + duty_{index}\n" for index in range(COLUMN_COUNT))
    model.write_text(f"Minimize\n cost:\n{terms}Subject To\n cover: duty_0 >= 1\nEnd\n")
    lines = (f"duty_{index} {0 if index else 7}\n" for index in range(COLUMN_COUNT))
    start.write_text("".join(lines))
    return model, start


def submit_twice(cluster, command, second_options, is_control):
    with ThreadPoolExecutor(1 if is_control else 2) as executor:
        executor.submit(cluster.run_command, *command)
        second = executor.submit(cluster.run_command, *command, *second_options)
    return second.result()


def test_concurrent_repeated_submit_drops_start(cluster, directory, is_control):
    model, start = write_files(directory)
    results = []
    for index in range(ROUND_COUNT):
        command = ["submit", model, "--request-id", f"week{index}"]
        job = submit_twice(cluster, command, ["--start", start], is_control)
        results.append((job["objective"], job["start"] and job["start"]["outcome"]))
    expected = [(7, "accepted")] * ROUND_COUNT
    assert results == expected, describe_result(expected, results)


def test_concurrent_repeated_submit_drops_replace(cluster, directory, is_control):
    model, start = write_files(directory)
    results = []
    for index in range(ROUND_COUNT):
        old_id = require_success(cluster.run_command("submit", model, "--start", start))["job_id"]
        command = ["submit", model, "--request-id", f"replan{index}"]
        job = submit_twice(cluster, command, ["--start-job", old_id, "--replace"], is_control)
        results.append(
            job.get("error") or require_success(cluster.run_command("status", old_id))["status"]
        )
    assert set(results) <= {"conflict", "cancelled"}, describe_result(
        "a conflict, or the replaced job is cancelled", results
    )
