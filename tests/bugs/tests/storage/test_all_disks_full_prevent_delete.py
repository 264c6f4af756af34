"""R13, O14: three equal disks fill together, and `delete` has to free them.

A supervisor restarts each replica that stops. With --control, the disks are large enough.
"""

import pytest

from support.base import limit_free_space, mount_tmpfs, rerun_in_mount_namespace, wait_until
from support.command_cluster import Cluster, require_success, run_shunter


def submit_model(cluster, seed):
    """Submits a model of 4.3 MiB, and returns its job."""
    path = cluster.directory / "model.mps"
    options = ["--variables", 20000, "--seed", seed, "--output", path]
    require_success(run_shunter("generate", "rail", *options))
    return require_success(cluster.run_command("submit", path))


def restart_exited_replicas(cluster):
    return [cluster.start_coordinator(index) for index in cluster.list_exited_replicas()]


def check_delete_frees_disks(request, directory, is_control, free_bytes):
    if rerun_in_mount_namespace(request, directory):
        return
    with Cluster(directory) as cluster:
        paths = [cluster.get_data_directory(index) for index in cluster.replica_ids]
        for path in paths:
            mount_tmpfs(request, path, 200)
        cluster.bootstrap_cluster()
        name = f"blob-{submit_model(cluster, 1)['model']['hash']}"
        require_success(cluster.run_command("cancel", "1"))
        require_success(cluster.run_command("cancel", submit_model(cluster, 2)["job_id"]))
        submit_model(cluster, 3)
        wait_until(
            lambda: not any(r["lag_entry_count"] for r in cluster.wait_until_healthy()["replicas"]),
            20,
            "replicas without lag",
        )
        for path in paths:
            limit_free_space(path, 100 << 20 if is_control else free_bytes)
        # The presolved model of job 3 does not fit.
        cluster.start_worker()
        if not is_control:
            wait_until(lambda: len(cluster.list_exited_replicas()) >= 2, 120, "two full disks")

        def wait_with_supervisor(predicate):
            return wait_until(lambda: not restart_exited_replicas(cluster) and predicate(), 60)

        def delete_job(job_id):
            path = f"/v1/jobs/{job_id}"
            return cluster.send_request(1, "DELETE", path)[0] in (204, 404)

        for job_id in "1", "2":
            assert wait_with_supervisor(lambda: delete_job(job_id)), f"cannot delete job {job_id}"
        assert wait_with_supervisor(lambda: not any((path / name).exists() for path in paths))
        assert wait_with_supervisor(lambda: cluster.run_command("status", "3").get("bound"))
        assert wait_with_supervisor(cluster.get_healthy_status)


def test_delete_frees_all_disks_that_lack_space_for_a_blob(request, directory, is_control):
    check_delete_frees_disks(request, directory, is_control, 1 << 20)


@pytest.mark.xfail(reason="No majority can store the `delete`", raises=AssertionError)
def test_all_disks_full_prevent_delete(request, directory, is_control):
    check_delete_frees_disks(request, directory, is_control, 0)
