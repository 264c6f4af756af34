"""Three one-thread workers get no bound on a covering model with continuous columns.

--control declares the same columns integer, so that no solution is solved again.
"""

import random

import pytest

from support.base import describe_result, wait_until
from support.http_cluster import Cluster

ROW_COUNT, COLUMN_COUNT, DEPOT_COUNT, WORKER_COUNT = 30_000, 60_000, 100, 3
TIMEOUT_SECONDS = 50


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
    with Cluster(directory, 1) as cluster:
        yield cluster


def test_solution_refinement_blocks_search_threads(cluster, is_control):
    cluster.bootstrap_cluster()
    for index in range(WORKER_COUNT):
        cluster.start_worker(str(index), 1)
    job_id = cluster.submit_job(1, "cover", format_model(is_control))
    wait_until(lambda: cluster.get_job(1, job_id)["bound"] is not None, TIMEOUT_SECONDS)
    job = cluster.get_job(1, job_id)
    actual = {field: job[field] for field in ("bound", "objective", "phase", "worker_count")}
    assert job["bound"] is not None, describe_result(f"a bound within {TIMEOUT_SECONDS} s", actual)
