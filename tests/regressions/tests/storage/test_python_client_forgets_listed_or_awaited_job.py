"""After a restore, a `Client` reads and deletes the next owner of a job id that it has already seen.

With --control, the client also calls `get_status` before the restore.
"""

import shutil

import pytest
import shunter

from support.base import describe_result, require
from support.cluster import Cluster
from support.commands import require_success, run_shunter

READS = {
    "list_jobs": lambda client, job_id: client.list_jobs(),
    "wait_for_job": lambda client, job_id: client.wait_for_job(job_id),
    "watch_job": lambda client, job_id: list(client.watch_job(job_id)),
    "stream_incumbents": lambda client, job_id: list(client.stream_incumbents(job_id)),
}


def back_up_follower(cluster):
    leader_id = cluster.wait_until_healthy()["leader_id"]
    follower_id = next(index for index in cluster.replica_ids if index != leader_id)
    cluster.stop_node(follower_id)
    shutil.copytree(cluster.get_data_directory(follower_id), cluster.directory / "backup")
    cluster.start_coordinator(follower_id)
    cluster.wait_until_healthy()
    return follower_id


def restore_cluster(cluster, restored_id):
    for replica_id in cluster.replica_ids:
        cluster.stop_node(replica_id)
        cluster.erase_disk(replica_id)
    path = shutil.copytree(cluster.directory / "backup", cluster.get_data_directory(restored_id))
    require_success(run_shunter("recover", "--data-dir", path, "--restore"))
    for replica_id in cluster.replica_ids:
        cluster.start_coordinator(replica_id)
    cluster.wait_until_healthy()


def get_outcome(call):
    try:
        return call()
    except shunter.ShunterError as error:
        return error.code


@pytest.mark.parametrize("method", READS)
def test_python_client_forgets_listed_or_awaited_job(directory, is_control, method):
    with Cluster(directory) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        cluster.solve_named_job("in the backup", 101)
        restored_id = back_up_follower(cluster)
        cluster.solve_named_job("seen by the client", 202)
        client = shunter.Client(cluster.config_path)
        READS[method](client, "2")
        if is_control:
            client.get_status("2")

        restore_cluster(cluster, restored_id)
        cluster.solve_named_job("after the restore", 303)
        jobs = cluster.list_jobs()
        require(jobs[1] == ("2", "after the restore", 303), f"the jobs are {jobs}")
        actual = (
            get_outcome(lambda: client.get_solution("2").job.objective),
            get_outcome(lambda: client.delete_job("2")),
            cluster.list_jobs(),
        )
        expected = ("unknown_job", "unknown_job", jobs)
        assert actual == expected, describe_result(expected, actual)
