"""R13, O14: a replica whose disk has no free block keeps the files of deleted jobs.

In the first test, a file size limit of 0 stands for that disk. The second has a tmpfs, and checks
that the replica rejoins on it. With --control, there is space for the log.
"""

from support.base import (
    describe_result,
    limit_free_space,
    mount_tmpfs,
    require_programs,
    rerun_in_mount_namespace,
    wait_until,
)
from support.cluster import Cluster
from support.commands import require_success, run_shunter


def submit_model(cluster, seed):
    """Stores a model of 4.3 MiB in a cancelled job, and returns the name of its file."""
    path = cluster.directory / "model.mps"
    options = ["--variables", 20000, "--seed", seed, "--output", path]
    require_success(run_shunter("generate", "rail", *options))
    job = require_success(cluster.run_command("cancel", cluster.submit_job(path)))
    return f"blob-{job['model']['hash']}"


def test_full_disk_prevents_release_of_deleted_jobs(directory, is_control):
    require_programs("prlimit")
    with Cluster(directory) as cluster:
        cluster.bootstrap_cluster()
        name = submit_model(cluster, 1)
        paths = [cluster.get_data_directory(index) / name for index in cluster.replica_ids]
        wait_until(lambda: all(path.exists() for path in paths), 30, "the model on all replicas")
        # A restart ends the 10 minutes for which a new blob is retained.
        for replica_id in cluster.replica_ids:
            cluster.stop_node(replica_id)
        for replica_id in cluster.replica_ids:
            cluster.start_coordinator(replica_id)
        cluster.wait_until_healthy()
        cluster.stop_node(3)
        cluster.wait_until_healthy([1, 2])
        submit_model(cluster, 2)
        require_success(cluster.run_command("delete", "1"))
        wait_until(lambda: not any(path.exists() for path in paths[:2]), 30, "the removal")

        # The pipe exempts the output of the replica from the limit.
        script = f'timeout 50 prlimit --fsize={1 << 20 if is_control else 0} "$@" 2>&1 | cat'
        cluster.start_coordinator(3, prefix=["sh", "-c", script, "sh"]).wait(60)
        last_line = cluster.get_log_path(3).read_text().splitlines()[-1]
        assert not paths[2].exists(), describe_result("no deleted model on replica 3", last_line)
        cluster.start_coordinator(3)
        cluster.wait_until_healthy()
        assert "unreadable" not in cluster.get_log_path(3).read_text()
        assert not list(cluster.get_data_directory(3).glob("released-*"))


def test_replica_without_a_free_block_rejoins_on_the_same_disk(request, directory, is_control):
    if rerun_in_mount_namespace(request, directory):
        return
    with Cluster(directory) as cluster:
        mount_path, model_path = cluster.get_data_directory(3), directory / "knapsack.mps"
        mount_tmpfs(request, mount_path, 16)
        cluster.bootstrap_cluster()
        for seed in 1, 2:
            submit_model(cluster, seed)
        require_success(
            run_shunter("generate", "knapsack", "--preset", "hour", "--output", model_path)
        )
        job_id = cluster.submit_job(model_path)
        cluster.start_worker()
        wait_until(lambda: cluster.try_command("status", job_id).get("node_count"), 60, "a node")

        # The checkpoints of the running job fill the rest of the disk.
        limit_free_space(mount_path, 4096)
        wait_until(cluster.list_exited_replicas, 90, "the storage failure of replica 3")
        cluster.wait_until_healthy([1, 2])
        cluster.stop_node("worker")
        for job_id in "1", "2":
            require_success(cluster.run_command("delete", job_id))
        log_paths = [cluster.get_data_directory(index) / "log" for index in (1, 2)]
        inodes = {path: path.stat().st_ino for path in log_paths}
        wait_until(
            lambda: all(path.stat().st_ino != inode for path, inode in inodes.items()),
            60,
            "a snapshot on replicas 1 and 2",
        )

        if is_control:
            limit_free_space(mount_path, 1 << 20)
        for _ in range(3):
            process = cluster.start_coordinator(3)
            if not wait_until(lambda: process.poll() is not None, 8):
                break
        last_line = cluster.get_log_path(3).read_text().splitlines()[-1]
        assert cluster.get_healthy_status(), describe_result("a healthy replica 3", last_line)
