"""R13, O14: both followers restart while the leader stores a model that fits only on its own disk.

A supervisor restarts each replica that stops. With --control, the followers do not restart.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

from support.base import limit_free_space, mount_tmpfs, rerun_in_mount_namespace, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter


def generate_model(directory, variable_count):
    path = directory / f"model{variable_count}.mps"
    options = ["--variables", variable_count, "--output", path]
    require_success(run_shunter("generate", "rail", *options))
    return path


def test_restarting_followers_bypass_space_check(request, directory, is_control):
    if rerun_in_mount_namespace(request, directory):
        return
    with Cluster(directory) as cluster, ThreadPoolExecutor(1) as executor:
        paths = {index: cluster.get_data_directory(index) for index in cluster.replica_ids}
        for path in paths.values():
            mount_tmpfs(request, path, 200)
        leader_path = paths.pop(cluster.bootstrap_cluster()["leader_id"])
        job_id = cluster.submit_job(generate_model(directory, 20_000))
        job = require_success(cluster.run_command("cancel", job_id))
        for path in paths.values():
            wait_until((path / f"blob-{job['model']['hash']}").exists, 20, "the first model")
            wait_until((path / "space-reserve").exists, 20, "a reserve")
            limit_free_space(path, 1 << 20)
        blob_count = len(list(leader_path.glob("*blob-*")))

        def has_write_begun():
            return len(list(leader_path.glob("*blob-*"))) > blob_count or submit.done()

        submit = executor.submit(cluster.try_command, "submit", generate_model(directory, 100_000))
        if not is_control:
            wait_until(has_write_begun, 60, "a write", 0.0002)
            for replica_id in paths:
                cluster.send_signal(replica_id, signal.SIGKILL)
            for replica_id in paths:
                cluster.stop_node(replica_id, signal.SIGKILL)
                cluster.start_coordinator(replica_id)
        result = submit.result()

        def delete_job():
            for replica_id in cluster.list_exited_replicas():
                cluster.start_coordinator(replica_id)
            return "error" not in cluster.try_command("delete", job_id)

        assert wait_until(delete_job, 15), f"cannot delete job {job_id} after {result}"
