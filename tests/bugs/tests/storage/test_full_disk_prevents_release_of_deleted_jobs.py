"""R13, O14: a replica whose disk has no free block keeps the files of deleted jobs.

A file size limit of 0 stands for that disk. With --control, the limit leaves space for the log.
"""

from support.base import describe_result, require_programs, wait_until
from support.command_cluster import Cluster, require_success, run_shunter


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
