"""One of three replicas returns with a disk from before a second `bootstrap`."""

import shutil

import pytest

from support.base import describe_result, wait_until
from support.cluster import Cluster

JOB_NAMES = [f"week_{index}" for index in range(1, 5)]


def stop_replicas(cluster):
    for replica_id in list(cluster.get_coordinators()):
        cluster.kill_node(replica_id)


def start_replicas(cluster):
    for replica_id in cluster.replica_ids:
        cluster.start_coordinator(replica_id)


@pytest.fixture
def cluster(directory):
    with Cluster(directory, 3, command_timeout_seconds=150, request_timeout_seconds=12) as cluster:
        yield cluster


def test_old_disk_from_before_bootstrap_erases_jobs(cluster, is_control):
    copy_directory = cluster.directory / "copy"
    cluster.bootstrap_cluster()
    cluster.api.wait_for_path("/readyz")
    cluster.api.submit_job(1, "trial")
    for _ in range(3):
        stop_replicas(cluster)
        start_replicas(cluster)
        cluster.api.wait_for_path("/readyz", cluster.replica_ids)
    stop_replicas(cluster)
    if not is_control:
        shutil.copytree(cluster.get_data_directory(3), copy_directory)
    for replica_id in cluster.replica_ids:
        cluster.erase_disk(replica_id)

    cluster.bootstrap_cluster()
    cluster.api.wait_for_path("/readyz")
    if is_control:
        stop_replicas(cluster)
        shutil.copytree(cluster.get_data_directory(3), copy_directory)
        start_replicas(cluster)
    for name in JOB_NAMES:
        cluster.api.submit_job(1, name)
    stop_replicas(cluster)
    cluster.erase_disk(3)
    shutil.copytree(copy_directory, cluster.get_data_directory(3))
    start_replicas(cluster)

    def get_job_list():
        names = cluster.api.list_job_names(1)
        return None if names is None else {"names": names}

    reply = wait_until(get_job_list, 20)
    is_kept = reply is None or reply["names"] == JOB_NAMES
    assert is_kept, describe_result(f"{JOB_NAMES}, or no answer", reply and reply["names"])
