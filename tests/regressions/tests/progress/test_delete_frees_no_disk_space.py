"""`delete` leaves the job's model files in the data directory for as long as the cluster is idle.

The coordinator is restarted, which ends the retention of 10 minutes.
With --control, further submits force a snapshot.
"""

import time

from support.base import wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter


def submit_and_delete(cluster, seed):
    """Returns the blob files that the job added."""
    model, data_directory = cluster.directory / "model.mps", cluster.get_data_directory(1)
    require_success(
        run_shunter("generate", "rail", "--variables", 150000, "--seed", seed, "--output", model)
    )
    previous_paths = set(data_directory.glob("blob-*"))
    job_id = cluster.submit_job(model)
    time.sleep(1)
    paths = [
        path
        for path in set(data_directory.glob("blob-*")) - previous_paths
        if path.stat().st_size > 10**6
    ]
    require_success(cluster.run_command("cancel", job_id))
    require_success(cluster.run_command("delete", job_id))
    return paths


def test_delete_frees_no_disk_space(directory, is_control):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        paths = submit_and_delete(cluster, 0)
        for seed in range(1, 4 if is_control else 1):
            submit_and_delete(cluster, seed)
        timeout_seconds = 20
        cluster.stop_node(1)
        cluster.start_coordinator(1)
        cluster.wait_until_healthy()
        is_freed = wait_until(lambda: not any(path.exists() for path in paths), timeout_seconds)
        byte_count = 0 if is_freed else sum(path.stat().st_size for path in paths)
        assert bool(is_freed), (
            f"expected 0 bytes of the deleted job, actual {byte_count} after {timeout_seconds} s"
        )


def test_every_replica_frees_the_space_without_a_restart(directory):
    """The restart before the `delete` only ends the retention."""
    model = directory / "model.mps"
    require_success(run_shunter("generate", "rail", "--variables", 20000, "--output", model))
    with Cluster(directory, replica_count=3) as cluster:
        cluster.bootstrap_cluster()
        job_id = cluster.submit_job(model)
        for replica_id in (1, 2, 3):
            cluster.stop_node(replica_id)
            cluster.start_coordinator(replica_id)
            cluster.wait_until_healthy()
        name = f"blob-{require_success(cluster.run_command('cancel', job_id))['model']['hash']}"
        paths = [cluster.get_data_directory(replica_id) / name for replica_id in (1, 2, 3)]
        assert all(path.exists() for path in paths)
        require_success(cluster.run_command("delete", job_id))
        assert wait_until(lambda: not any(path.exists() for path in paths), 120)
