"""One of three replicas returns with a disk from before a second `bootstrap`."""

import shutil

import pytest

from support.base import describe_result, wait_until
from support.http_cluster import Cluster

JOB_NAMES = [f"week_{index}" for index in range(1, 5)]


def stop_replicas(cluster):
    for replica_id in list(cluster.replicas):
        cluster.stop_replica(replica_id)


def start_replicas(cluster):
    for replica_id in cluster.initial_ids:
        cluster.start_replica(replica_id)


@pytest.fixture
def cluster(directory):
    with Cluster(directory, 3) as cluster:
        yield cluster


def test_old_disk_from_before_bootstrap_erases_jobs(cluster, is_control):
    copy_directory = cluster.directory / "copy"
    cluster.bootstrap_cluster()
    cluster.submit_job(1, "trial")
    for _ in range(3):
        stop_replicas(cluster)
        start_replicas(cluster)
        cluster.wait_for_path("/readyz", cluster.initial_ids)
    stop_replicas(cluster)
    if not is_control:
        shutil.copytree(cluster.get_data_directory(3), copy_directory)
    for replica_id in cluster.initial_ids:
        cluster.empty_replica(replica_id)

    cluster.bootstrap_cluster()
    if is_control:
        stop_replicas(cluster)
        shutil.copytree(cluster.get_data_directory(3), copy_directory)
        start_replicas(cluster)
    for name in JOB_NAMES:
        cluster.submit_job(1, name)
    stop_replicas(cluster)
    cluster.empty_replica(3)
    shutil.copytree(copy_directory, cluster.get_data_directory(3))
    start_replicas(cluster)

    def get_job_list():
        names = cluster.list_job_names(1)
        return None if names is None else {"names": names}

    reply = wait_until(get_job_list, 20)
    is_kept = reply is None or reply["names"] == JOB_NAMES
    assert is_kept, describe_result(f"{JOB_NAMES}, or no answer", reply and reply["names"])
