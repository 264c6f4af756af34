"""R13, O14: three equal disks fill together, and `delete` has to free them.

A supervisor restarts each replica that stops. With --control, the disks are large enough.
"""

import contextlib
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.base import limit_free_space, mount_tmpfs, rerun_in_mount_namespace, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter


def submit_model(cluster, seed):
    """Submits a model of 4.3 MiB, and returns its job."""
    path = cluster.directory / "model.mps"
    options = ["--variables", 20000, "--seed", seed, "--output", path]
    require_success(run_shunter("generate", "rail", *options))
    return require_success(cluster.run_command("submit", path))


def restart_exited_replicas(cluster):
    return [cluster.start_coordinator(index) for index in cluster.list_exited_replicas()]


def is_refusal_logged(directory):
    return any("too full" in path.read_text() for path in directory.glob("*.log"))


def check_delete_frees_disks(request, directory, is_control, free_bytes, should_restart=False):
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
        if not is_control and free_bytes > 0:
            wait_until(
                lambda: is_refusal_logged(directory), 120, "the refusal of the presolved model"
            )
            assert not cluster.list_exited_replicas()
            if should_restart:
                for replica_id in cluster.replica_ids:
                    cluster.stop_node(replica_id, signal.SIGKILL)
                for replica_id in cluster.replica_ids:
                    cluster.start_coordinator(replica_id)
        elif not is_control:
            wait_until(lambda: len(cluster.list_exited_replicas()) >= 2, 120, "two full disks")

        def wait_with_supervisor(predicate):
            return wait_until(lambda: not restart_exited_replicas(cluster) and predicate(), 60)

        def delete_job(job_id):
            path = f"/v1/jobs/{job_id}"
            return cluster.api.send_request(1, "DELETE", path)[0] in (204, 404)

        for job_id in "1", "2":
            assert wait_with_supervisor(lambda: delete_job(job_id)), f"cannot delete job {job_id}"
        assert wait_with_supervisor(lambda: not any((path / name).exists() for path in paths))
        assert wait_with_supervisor(lambda: cluster.try_command("status", "3").get("bound"))
        assert wait_with_supervisor(cluster.get_healthy_status)


def test_delete_frees_all_disks_that_lack_space_for_a_blob(request, directory, is_control):
    check_delete_frees_disks(request, directory, is_control, 1 << 20)


def test_replicas_restart_on_disks_that_lack_space_for_a_blob(request, directory, is_control):
    check_delete_frees_disks(request, directory, is_control, 1 << 20, should_restart=True)


def test_all_disks_full_prevent_delete(request, directory, is_control):
    check_delete_frees_disks(request, directory, is_control, 0)


@pytest.mark.parametrize("full_ids", [(1, 2, 3), (2, 3)], ids=["all", "followers"])
def test_running_job_leaves_the_reserve_to_delete(request, directory, full_ids):
    if rerun_in_mount_namespace(request, directory):
        return
    with Cluster(directory) as cluster:
        paths = [cluster.get_data_directory(index) for index in full_ids]
        for path in paths:
            mount_tmpfs(request, path, 200)
        cluster.bootstrap_cluster()
        for seed in 1, 2:
            require_success(cluster.run_command("cancel", submit_model(cluster, seed)["job_id"]))
        model_path = directory / "knapsack.mps"
        options = ["--preset", "hour", "--output", model_path]
        require_success(run_shunter("generate", "knapsack", *options))
        job_id = cluster.submit_job(model_path)
        cluster.start_worker()

        def get_field(name):
            restart_exited_replicas(cluster)
            return cluster.try_command("status", job_id).get(name)

        wait_until(lambda: get_field("node_count"), 60, "a node")
        for path in paths:
            # A remount without free space would fail if the replica writes meanwhile.
            with contextlib.suppress(OSError), open(path / "filler", "wb", buffering=0) as file:
                limit_free_space(path, 1 << 20)
                while file.write(bytes(4096)):
                    pass
        wait_until(lambda: "full" in (get_field("waiting_reason") or ""), 120, "full disks")
        assert "are full" in cluster.try_command("submit", model_path)["message"]
        node_count = get_field("node_count")
        for deleted_id in "1", "2":
            require_success(cluster.run_command("delete", deleted_id))
        wait_until(lambda: (get_field("node_count") or 0) > node_count, 120, "further nodes")
        cluster.wait_until_healthy()


def test_model_that_fits_only_the_leader_prevents_delete(request, directory, is_control):
    if rerun_in_mount_namespace(request, directory):
        return
    with Cluster(directory) as cluster:
        for index in cluster.replica_ids:
            mount_tmpfs(request, cluster.get_data_directory(index), 200)
        leader_id = cluster.bootstrap_cluster()["leader_id"]
        name = f"blob-{submit_model(cluster, 1)['model']['hash']}"
        require_success(cluster.run_command("cancel", "1"))
        paths = [cluster.get_data_directory(i) for i in cluster.replica_ids if i != leader_id]
        wait_until(lambda: all((path / name).exists() for path in paths), 30, "the first model")
        for path in paths:
            limit_free_space(path, (100 if is_control else 1) << 20)
        model_path = directory / "model.mps"
        options = ["--variables", 20000, "--seed", 2, "--output", model_path]
        require_success(run_shunter("generate", "rail", *options))
        cluster.try_command("submit", model_path)

        def delete_job():
            restart_exited_replicas(cluster)
            return "error" not in cluster.try_command("delete", "1")

        assert wait_until(delete_job, 15), "cannot delete job 1"


def bootstrap_with_limited_followers(request, cluster):
    """Returns the data directories of the followers, on which `limit_free_space` works."""
    for index in cluster.replica_ids:
        mount_tmpfs(request, cluster.get_data_directory(index), 200)
    leader_id = cluster.bootstrap_cluster()["leader_id"]
    paths = [cluster.get_data_directory(i) for i in cluster.replica_ids if i != leader_id]
    wait_until(lambda: all((path / "space-reserve").exists() for path in paths), 20, "reserves")
    return paths


def test_concurrent_submits_share_the_free_space_of_followers(request, directory):
    if rerun_in_mount_namespace(request, directory):
        return
    with Cluster(directory) as cluster:
        for path in bootstrap_with_limited_followers(request, cluster):
            limit_free_space(path, 7 << 20)
        model_paths = [directory / f"model{seed}.mps" for seed in range(4)]
        for seed, path in enumerate(model_paths):
            options = ["--variables", 20000, "--seed", seed, "--output", path]
            require_success(run_shunter("generate", "rail", *options))
        with ThreadPoolExecutor(len(model_paths)) as executor:
            results = list(
                executor.map(lambda path: cluster.try_command("submit", path), model_paths)
            )
        assert not cluster.list_exited_replicas()
        assert sum("too full" in result.get("message", "") for result in results) >= 3, results


def test_presolved_model_waits_for_space_on_followers(request, directory):
    if rerun_in_mount_namespace(request, directory):
        return
    with Cluster(directory) as cluster:
        paths = bootstrap_with_limited_followers(request, cluster)
        name = f"blob-{submit_model(cluster, 1)['model']['hash']}"
        wait_until(lambda: all((path / name).exists() for path in paths), 30, "the model")
        for path in paths:
            limit_free_space(path, 1 << 20)
        cluster.start_worker()
        wait_until(
            lambda: is_refusal_logged(directory) or cluster.list_exited_replicas(),
            120,
            "a presolve",
        )
        assert not cluster.list_exited_replicas()
        for path in paths:
            limit_free_space(path, 100 << 20)
        assert wait_until(lambda: cluster.try_command("status", "1").get("bound"), 120)
