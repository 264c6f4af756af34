"""docs/internals/groups.md: a borrower returns to its own affinity mask, or to one that an operator has set."""

import os

import pytest

from support.base import require_programs, skip_test, wait_until
from support.cluster import Cluster
from support.commands import require_success
from support.rail_jobs import (
    generate_rail_model,
    list_searching_workers,
    wait_for_borrower,
    wait_for_workers,
)

GAPS = [0.001, 0.002, 0.003]


@pytest.mark.parametrize("is_mask_changed", [False, True])
def test_borrower_keeps_cores_of_lenders(directory, is_mask_changed):
    require_programs("taskset")
    cores = sorted(os.sched_getaffinity(0))[:2]
    if len(cores) < 2:
        skip_test("needs two cores")
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        workers = [cluster.start_new_worker(prefix=["taskset", "-c", core]) for core in cores]
        expected = {worker: {core} for worker, core in zip(workers, cores, strict=True)}
        wait_for_workers(cluster, 2)
        job_id = cluster.submit_job(generate_rail_model(cluster))
        borrower = wait_for_borrower(workers)
        assert os.sched_getaffinity(borrower.pid) == set(cores)
        if is_mask_changed:
            expected[borrower] = set(cores) - expected[borrower]
            os.sched_setaffinity(borrower.pid, expected[borrower])

        def count_loaded_runs():
            return cluster.get_log_path("worker-1").read_text().count("has the model")

        # A new gap starts a new run.
        for gap in [] if is_mask_changed else GAPS:
            run_count = count_loaded_runs()
            require_success(cluster.run_command("update", job_id, "--gap", gap))
            wait_until(lambda count=run_count: count_loaded_runs() > count, 60, "a new run")
            wait_for_borrower(workers)
        require_success(cluster.run_command("cancel", job_id))

        def has_expected_masks():
            return expected == {worker: os.sched_getaffinity(worker.pid) for worker in workers}

        wait_until(lambda: not list_searching_workers(workers), 60, "idle workers")
        assert wait_until(has_expected_masks, 10)


def test_first_worker_of_a_run_joins_a_later_one(directory):
    """The leader marks the run of its only thread as reproducible, also after a restart for lending."""
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        workers = [cluster.start_new_worker()]
        wait_for_workers(cluster, 1)
        cluster.submit_job(generate_rail_model(cluster))
        wait_until(lambda: list_searching_workers(workers), 120, "a search thread")
        workers.append(cluster.start_new_worker())
        assert wait_for_borrower(workers)
