"""Replica 3 is replaced by 4, which is down during the removal. Then two of the three voters lose
their disks, while the process of the removed replica still runs.

--control keeps replica 4 up during the removal.
"""

import time

import pytest

from support.base import describe_result, wait_until
from support.http_cluster import Cluster


@pytest.fixture
def cluster(directory):
    with Cluster(directory, replica_count=3, spare_count=1) as cluster:
        yield cluster


def test_barrier_misses_lost_majority_after_removal(cluster, is_control):
    cluster.bootstrap_cluster()
    cluster.submit_job(1, "before_removal")
    cluster.add_replica(4)
    time.sleep(0.5)
    if not is_control:
        cluster.stop_replica(4)
    cluster.run_command("replica", "remove", "--id", 3)
    if is_control:
        time.sleep(0.5)
        cluster.stop_replica(4)
    cluster.submit_job(1, "after_removal")

    for replica_id in (1, 2):
        cluster.stop_replica(replica_id)
    for replica_id in (1, 2):
        cluster.empty_replica(replica_id)
    for replica_id in (1, 2, 4):
        cluster.start_replica(replica_id)
    names = wait_until(lambda: cluster.list_job_names(4), 15)
    assert names is None or "after_removal" in names, describe_result(
        "no answer until an override, because 2 of 3 disks are empty",
        "no answer" if names is None else f"jobs {names}, without the acknowledged after_removal",
    )
