"""docs/user/guarantees.md, Assumptions: a job progresses with a majority and a worker.

Three equal disks lack the space for a presolved model only because of their logs and the reserves
for those. The leader refuses that file at each upload, and no replica takes a snapshot. A supervisor
restarts each replica that stops. With --control, the space of the log is free instead.
"""

from support.base import (
    describe_result,
    limit_free_space,
    mount_tmpfs,
    rerun_in_mount_namespace,
    wait_until,
)
from support.cluster import Cluster
from support.commands import require_success, run_shunter
from support.log_growth import grow_log

LOG_BYTES, FREE_BYTES = 1100 << 10, 300 << 10


def check_job_progresses(request, directory, is_control, has_large_state):
    if rerun_in_mount_namespace(request, directory):
        return
    model_path = directory / "model.mps"
    require_success(run_shunter("generate", "rail", "--variables", 4000, "--output", model_path))
    with Cluster(directory) as cluster:
        paths = [cluster.get_data_directory(index) for index in cluster.replica_ids]
        for path in paths:
            mount_tmpfs(request, path, 200)
        leader_id = cluster.bootstrap_cluster()["leader_id"]
        job = require_success(cluster.run_command("submit", model_path))
        for path in paths:
            wait_until((path / "space-reserve").exists, 20, "a reserve")
            wait_until((path / f"blob-{job['model']['hash']}").exists, 20, "the model")
        if has_large_state:
            grow_log(cluster, leader_id, job["job_id"], FREE_BYTES, has_request_ids=True)
        if not is_control:
            grow_log(cluster, leader_id, job["job_id"], LOG_BYTES)
        for path in paths:
            limit_free_space(path, FREE_BYTES + (LOG_BYTES if is_control else 0))
        cluster.start_worker()

        def get_status():
            for replica_id in cluster.list_exited_replicas():
                cluster.start_coordinator(replica_id)
            return cluster.try_command("status", job["job_id"])

        def is_presolve_committed():
            get_status()
            logs = (cluster.get_log_path(index).read_text() for index in cluster.replica_ids)
            return any("committed the presolved model" in log for log in logs)

        assert wait_until(is_presolve_committed, 60), describe_result(
            "a committed presolved model", get_status()
        )
        assert wait_until(lambda: get_status().get("bound"), 60), "the job has no bound"


def test_refused_blob_never_compacts_log(request, directory, is_control):
    check_job_progresses(request, directory, is_control, has_large_state=False)


def test_refused_blob_compacts_no_log_with_large_state(request, directory, is_control):
    check_job_progresses(request, directory, is_control, has_large_state=True)
