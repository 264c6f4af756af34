"""The re-solve of a heuristic point takes the only thread, on a covering model with continuous columns.

--control declares the same columns integer, so that no solution is solved again.
"""

import random

import pytest

from support.base import describe_result, wait_until
from support.cluster import Cluster
from support.cpu_time import wait_within_cpu_limit

ROW_COUNT, COLUMN_COUNT, DEPOT_COUNT = 30_000, 60_000, 100
# The thread's time is divided by weights, so these hold on a machine of any speed.
THREAD_SECONDS, MIN_SEARCH_SECONDS = 50, 10


def format_model(is_integer):
    generator = random.Random(1)
    flows = [f"flow_{index}" for index in range(COLUMN_COUNT)]
    depots = [f"depot_{index}" for index in range(DEPOT_COUNT)]
    lines = ["Minimize", " cost:", *(f" + {generator.randint(10, 99)} {name}" for name in flows)]
    lines += [*(f" + 500 {name}" for name in depots), "Subject To"]
    for index in range(ROW_COUNT):
        lines.append(f" cover_{index}: {' + '.join(generator.sample(flows, 6))} >= 1")
    for index, name in enumerate(depots):
        lines.append(f" open_{index}: {' + '.join(flows[index::DEPOT_COUNT])} - 300 {name} <= 0")
    lines += ["Binary", *(f" {name}" for name in depots)]
    if is_integer:
        lines += ["Generals", *(f" {name}" for name in flows)]
    return "\n".join([*lines, "End", ""])


@pytest.fixture
def cluster(directory):
    with Cluster(directory, 1, command_timeout_seconds=150, request_timeout_seconds=12) as cluster:
        yield cluster


def test_solution_refinement_blocks_search_threads(cluster, is_control):
    cluster.bootstrap_cluster()
    cluster.api.wait_for_path("/readyz")
    cluster.start_worker("0", "--name", "0")
    job_id = cluster.api.submit_job(1, "cover", format_model(is_control))

    def is_decided():
        seconds = cluster.api.get_job(1, job_id)["thread_seconds"]
        return seconds["search"] + seconds["heuristics"] >= THREAD_SECONDS

    wait_until(is_decided, 10 * THREAD_SECONDS, "the thread time", 0.5)
    job = cluster.api.get_job(1, job_id)
    assert job["bound"] is not None and job["thread_seconds"]["search"] >= MIN_SEARCH_SECONDS, (
        describe_result(
            f"a bound, and {MIN_SEARCH_SECONDS} s of search",
            {field: job[field] for field in ("bound", "thread_seconds")},
        )
    )


def test_solution_refinement_leaves_three_workers_without_bound(cluster, is_control):
    cluster.bootstrap_cluster()
    cluster.api.wait_for_path("/readyz")
    for name in "abc":
        cluster.start_worker(name, "--name", name)
    job_id = cluster.api.submit_job(1, "cover", format_model(is_control))
    assert wait_within_cpu_limit(
        lambda: cluster.api.get_job(1, job_id)["bound"] is not None,
        cluster.list_workers(),
        3 * THREAD_SECONDS,
    ), f"expected a bound within {THREAD_SECONDS} s of processor time for each worker"
