"""R13, O14: a replica that a full disk has stopped never frees the files of deleted jobs, so it
stops at every start, although the remaining job needs less than half of its disk.

In the first test, a limit on the file size stands for the full disk, so it checks that the replica
frees the files before it writes a model. The second checks that it rejoins on the same tmpfs.
With --control, the jobs are deleted while the replica runs.
"""

from support.base import (
    describe_result,
    mount_tmpfs,
    require_programs,
    rerun_in_mount_namespace,
    wait_until,
)
from support.cluster import Cluster
from support.commands import require_success, run_shunter

MIN_MODEL_BYTES = 1 << 20


def count_models(cluster, replica_id):
    paths = cluster.get_data_directory(replica_id).glob("blob-*")
    try:
        return sum(path.stat().st_size >= MIN_MODEL_BYTES for path in paths)
    except FileNotFoundError:
        return None


def submit_model(cluster, seed):
    """Stores a model of 4.3 MiB. There is no worker, so the job gets no other blob."""
    path = cluster.directory / f"model-{seed}.mps"
    options = ["--variables", 20000, "--seed", seed, "--output", path]
    require_success(run_shunter("generate", "rail", *options))
    require_success(cluster.run_command("cancel", cluster.submit_job(path)))


def store_first_jobs(cluster):
    cluster.bootstrap_cluster()
    submit_model(cluster, 1)
    submit_model(cluster, 2)
    # A restart ends the 10 minutes for which a new blob is retained.
    for replica_id in cluster.replica_ids:
        cluster.stop_node(replica_id)
    for replica_id in cluster.replica_ids:
        cluster.start_coordinator(replica_id)
    cluster.wait_until_healthy()


def delete_first_jobs(cluster, replica_ids, expected_model_count):
    for job_id in "1", "2":
        require_success(cluster.run_command("delete", job_id))
    wait_until(
        lambda: all(count_models(cluster, index) == expected_model_count for index in replica_ids),
        30,
        f"the removal of the deleted models on replicas {replica_ids}",
    )


def test_full_replica_keeps_deleted_jobs(directory, is_control):
    require_programs("prlimit")
    with Cluster(directory) as cluster:
        store_first_jobs(cluster)
        if is_control:
            delete_first_jobs(cluster, [1, 2, 3], 0)
        cluster.stop_node(3)
        submit_model(cluster, 3)
        if not is_control:
            delete_first_jobs(cluster, [1, 2], 1)

        cluster.start_coordinator(3, prefix=["prlimit", f"--fsize={MIN_MODEL_BYTES}"]).wait(60)
        model_count = count_models(cluster, 3)
        assert model_count == 0, describe_result("no deleted model on replica 3", model_count)
        cluster.start_coordinator(3)
        cluster.wait_until_healthy()
        assert "unreadable" not in cluster.get_log_path(3).read_text()


def assert_replica_rejoins(cluster):
    process = cluster.start_coordinator(3)
    wait_until(
        lambda: process.poll() is not None or cluster.api.fetch_path(3, "/readyz")[0] == 200,
        30,
        "replica 3",
    )
    last_line = cluster.get_log_path(3).read_text().splitlines()[-1]
    assert process.poll() is None, describe_result("replica 3 rejoins", last_line)
    cluster.wait_until_healthy()


def test_full_replica_rejoins_on_the_same_disk(request, directory, is_control):
    if rerun_in_mount_namespace(request, directory):
        return
    with Cluster(directory) as cluster:
        mount_tmpfs(request, cluster.get_data_directory(3), 11)
        store_first_jobs(cluster)
        if is_control:
            delete_first_jobs(cluster, [1, 2, 3], 0)
            submit_model(cluster, 3)
            cluster.stop_node(3)
        else:
            submit_model(cluster, 3)
            wait_until(lambda: cluster.list_exited_replicas() == [3], 30, "the exit of replica 3")
            delete_first_jobs(cluster, [1, 2], 1)

        assert_replica_rejoins(cluster)


def test_empty_replica_keeps_deleted_jobs(request, directory, is_control):
    """The disk of a replacement fills during its first copy, before it has a log."""
    if rerun_in_mount_namespace(request, directory):
        return
    with Cluster(directory) as cluster:
        store_first_jobs(cluster)
        submit_model(cluster, 3)
        cluster.stop_node(3)
        cluster.erase_disk(3)
        mount_tmpfs(request, cluster.get_data_directory(3), 11)
        if not is_control:
            cluster.start_coordinator(3).wait(60)
        delete_first_jobs(cluster, [1, 2], 1)
        assert_replica_rejoins(cluster)
