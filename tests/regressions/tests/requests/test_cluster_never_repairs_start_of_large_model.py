"""Last week's plan is repaired on a cluster, also by the worker that has the relaxation."""

import pytest

from support.base import require
from support.cluster import Cluster
from support.commands import require_success, run_shunter
from support.cpu_time import wait_within_cpu_limit


def generate_week(directory, week):
    path = directory / f"week-{week}.mps"
    options = ["--variables", 40000, "--seed", 1, "--week", week, "--output", path]
    require_success(run_shunter("generate", "rail", *options))
    return path


@pytest.mark.parametrize("is_first_worker_early", [False, True])
def test_start_is_repaired_on_four_equal_workers(directory, is_control, is_first_worker_early):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker("base", "--isolated", thread_count=2)
        base_id = cluster.submit_job(generate_week(directory, 0), "--gap", 0.1)
        base = cluster.api.wait_for_status(base_id, lambda job: job["finished_at"], "a plan", 240)
        require(base["objective"] is not None, base)
        cluster.stop_node("base")

        def start_workers(count):
            for _ in range(count):
                cluster.start_new_worker("--isolated", "--listen", "127.0.0.1:0")

        # An early worker is the only candidate for the start, and for the relaxation.
        early_count = 1 if is_first_worker_early or is_control else 4
        start_workers(early_count)
        cluster.api.wait_for_status(
            base_id, lambda job: job["worker_count"] == early_count, "workers"
        )
        job_id = cluster.submit_job(generate_week(directory, 1), "--start-job", base_id)
        cluster.api.wait_for_status(job_id, lambda job: job["phase"] != "presolve", "presolve", 120)
        start_workers(0 if is_control else 4 - early_count)

        def get_outcome():
            return cluster.api.get_status(job_id)["start"]["outcome"]

        # The limit is far above the work of the repair, and below that of the whole relaxation.
        wait_within_cpu_limit(lambda: get_outcome() != "pending", cluster.list_workers(), 100)
        assert get_outcome() == "repaired"
