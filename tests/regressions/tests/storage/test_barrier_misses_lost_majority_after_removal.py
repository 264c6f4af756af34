"""Replica 3 is replaced by 4, which is down during the removal. Then two of the three voters lose
their disks, while the process of the removed replica still runs.

--control keeps replica 4 up during the removal.
"""

import time

import pytest

from support.base import describe_result, wait_until
from support.cluster import Cluster
from support.commands import require_success


@pytest.fixture
def cluster(directory):
    with Cluster(
        directory, replica_count=3, command_timeout_seconds=150, request_timeout_seconds=12
    ) as cluster:
        yield cluster


def test_barrier_misses_lost_majority_after_removal(cluster, is_control):
    cluster.bootstrap_cluster()
    cluster.api.wait_for_path("/readyz")
    cluster.api.submit_job(1, "before_removal")
    cluster.add_replica(4)
    time.sleep(0.5)
    if not is_control:
        cluster.kill_node(4)
    require_success(cluster.run_command("replica", "remove", "--id", 3))
    if is_control:
        time.sleep(0.5)
        cluster.kill_node(4)
    cluster.api.submit_job(1, "after_removal")

    for replica_id in (1, 2):
        cluster.kill_node(replica_id)
    for replica_id in (1, 2):
        cluster.erase_disk(replica_id)
    for replica_id in (1, 2, 4):
        cluster.start_coordinator(replica_id, "--advertise", cluster.get_address(replica_id))
    names = wait_until(lambda: cluster.api.list_job_names(4), 15)
    assert names is None or "after_removal" in names, describe_result(
        "no answer until an override, because 2 of 3 disks are empty",
        "no answer" if names is None else f"jobs {names}, without the acknowledged after_removal",
    )
