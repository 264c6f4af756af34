"""docs/operations/replication.md, full disks on a majority: the reserve is kept for `cancel` and `delete`.

One follower lacks the space for a model, so it stops at each start. The disk of the other follower
then fills with small jobs, which go on to use its released reserve. A supervisor restarts each
replica that stops. With --control, the first follower has no free block, instead of 3 MiB.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.base import (
    limit_free_space,
    mount_tmpfs,
    require,
    rerun_in_mount_namespace,
    wait_until,
)
from support.cluster import Cluster
from support.commands import require_success, run_shunter

MAX_SUBMIT_COUNT = 100


def write_small_model(path, index):
    """The blob of this model is distinct for each `index`, and below 256 KiB."""
    terms = "".join(f" + duty_{column}\n" for column in range(3000))
    path.write_text(f"Minimize\n cost:\n{terms}Subject To\n cover: duty_0 >= {index}\nEnd\n")


def restart_exited_replicas(cluster, stop_event, interval_seconds):
    while not stop_event.wait(interval_seconds):
        for replica_id in cluster.list_exited_replicas():
            cluster.start_coordinator(replica_id)


def submit_until_refused(cluster, path):
    """Returns the number of accepted submits, and the last result."""
    for index in range(MAX_SUBMIT_COUNT):
        write_small_model(path, index)
        result = cluster.try_command("submit", path)
        if "error" in result:
            break
    return index, result


@pytest.mark.parametrize("restart_interval_seconds", [0.2, 1])
def test_stopped_replica_counts_as_having_space(
    request, directory, is_control, restart_interval_seconds
):
    if rerun_in_mount_namespace(request, directory):
        return
    large_path, stop_event = directory / "large.mps", threading.Event()
    require_success(run_shunter("generate", "rail", "--variables", 20_000, "--output", large_path))
    with Cluster(directory) as cluster, ThreadPoolExecutor(1) as executor:
        paths = {index: cluster.get_data_directory(index) for index in cluster.replica_ids}
        for path in paths.values():
            mount_tmpfs(request, path, 200)
        del paths[cluster.bootstrap_cluster()["leader_id"]]
        for path in paths.values():
            wait_until((path / "space-reserve").exists, 20, "a reserve")
        first_path, second_path = paths.values()
        limit_free_space(first_path, 0 if is_control else 3 << 20)
        limit_free_space(second_path, 6 << 20)
        job_id = cluster.submit_job(large_path)
        require_success(cluster.run_command("cancel", job_id))
        executor.submit(restart_exited_replicas, cluster, stop_event, restart_interval_seconds)
        try:
            submit_count, result = submit_until_refused(cluster, directory / "small.lp")
            is_deleted = wait_until(
                lambda: "error" not in cluster.try_command("delete", job_id, "--request-id", "d"),
                40,
            )
        finally:
            stop_event.set()
        print(submit_count, result)
        assert is_deleted, f"cannot delete job {job_id} after {submit_count} submits and {result}"


def test_one_full_disk_does_not_refuse_submits(request, directory):
    if rerun_in_mount_namespace(request, directory):
        return
    with Cluster(directory) as cluster:
        for replica_id in cluster.replica_ids:
            mount_tmpfs(request, cluster.get_data_directory(replica_id), 20)
        full_id = cluster.bootstrap_cluster()["leader_id"] % 3 + 1
        full_path = cluster.get_data_directory(full_id)
        wait_until((full_path / "space-reserve").exists, 20, "a reserve")
        cluster.stop_node(full_id)
        limit_free_space(full_path, 512 << 10)
        cluster.start_coordinator(full_id)
        wait_until(lambda: cluster.api.fetch_path(full_id, "/readyz")[0] == 200, 30, "the replica")
        require("the disk is full" in cluster.get_log_path(full_id).read_text(), "no full disk")
        model_path = directory / "small.lp"
        write_small_model(model_path, 0)
        assert wait_until(lambda: "job_id" in cluster.try_command("submit", model_path), 20)
