"""O23: a model with several objectives is refused as `too_large`, or fits into a coordinator's memory.

The coordinator counts 256 MiB. With --control, the model has only its first objective.
"""

import os
import random

import pytest

from support.base import ACTIVE_STATUSES, require_programs, wait_until
from support.commands import require_success
from support.level_jobs import wait_for_status, wait_for_stop
from support.limited_cluster import LimitedCluster
from support.models import format_terms

CORES = sorted(os.sched_getaffinity(0))
NAMES = [f"x{index}" for index in range(1000)]
LEVELS = "".join(
    f" level{index}: Priority={-index}\n  x{index} + x{index + 5}\n" for index in range(3)
)


def write_model(cluster, row_count, is_control):
    objective = "Minimize\n x0 + x5\n" if is_control else f"Minimize multi-objectives\n{LEVELS}"
    rows = "".join(
        f" {format_terms((1 + row * column % 97 for column in range(1000)), NAMES)} <= 9000\n"
        for row in range(row_count)
    )
    text = f"{objective}Subject To\n{rows}Binaries\n{' '.join(NAMES)}\nEnd\n"
    return cluster.write_file("model.lp", text)


@pytest.fixture
def cluster(directory):
    """Its coordinator has two cores, since each thread has buffers of its own."""
    require_programs("prlimit", "taskset")
    with LimitedCluster(directory, 512) as cluster:
        cluster.prefix += ["taskset", "-c", ",".join(map(str, random.sample(CORES, 2)))]
        cluster.bootstrap_cluster()
        yield cluster


def test_submit_with_levels_aborts_coordinator(cluster, is_control):
    job = cluster.run_command("submit", write_model(cluster, 2800, is_control))
    assert cluster.list_exited_replicas() == []
    assert job.get("error") in (None, "too_large")


def start_oversized_job(cluster, model_path):
    """A larger coordinator admits the model."""
    limited_prefix, cluster.prefix = cluster.prefix, []
    cluster.stop_node(1)
    cluster.start_coordinator(1)
    cluster.submit_job(model_path)
    cluster.stop_node(1)
    cluster.prefix = limited_prefix
    cluster.start_coordinator(1)
    cluster.start_worker()


@pytest.mark.parametrize(("row_count", "is_switched"), [(2000, True), (2400, False)])
def test_level_switch_aborts_coordinator(cluster, is_control, row_count, is_switched):
    start_oversized_job(cluster, write_model(cluster, row_count, is_control))

    def get_outcome():
        job = cluster.try_command("status", 1, timeout_seconds=2)
        if cluster.list_exited_replicas():
            return "aborted"
        if "give the coordinators more memory" in (job.get("waiting_reason") or ""):
            return "waiting"
        return job.get("status", "queued") not in ACTIVE_STATUSES and job["status"]

    expected = "optimal" if is_switched or is_control else "waiting"
    assert wait_until(get_outcome, 600, "the end of the job") == expected


def test_wait_for_level_memory_ends_at_time_limit(cluster):
    start_oversized_job(cluster, write_model(cluster, 2400, is_control=False))

    def is_waiting(job):
        return "more memory" in (job["waiting_reason"] or "") and not job["assigned_worker_count"]

    job = wait_for_status(cluster, 1, is_waiting, "the wait for memory", 600)
    require_success(cluster.run_command("update", 1, "--time-limit", job["elapsed_seconds"] + 5))
    job = wait_for_stop(cluster, 1)
    assert job["status"] == "time_limit"
    assert job["levels"][0]["objective"] == 0
