"""R13, O14: each submit that full disks refuse is written to the log. A script that retries its submit
exhausts the released reserve, after which no replica runs and `delete` is impossible.

With --control, the script makes 10 attempts.
"""

import time

import pytest
import shunter

from support.base import fill_disk, mount_tmpfs, require, rerun_in_mount_namespace, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter


def restart_on_full_disks(request, cluster):
    """Leaves job 1 cancelled, and returns the path of a small model."""
    large_path, small_path = cluster.directory / "large.mps", cluster.directory / "small.lp"
    require_success(run_shunter("generate", "rail", "--variables", 20000, "--output", large_path))
    small_path.write_text("Minimize\n x\nSubject To\n c: x >= 3\nEnd\n")
    paths = [cluster.get_data_directory(index) for index in cluster.replica_ids]
    for path in paths:
        mount_tmpfs(request, path, 20)
    cluster.bootstrap_cluster()
    require_success(cluster.run_command("cancel", cluster.submit_job(large_path)))
    wait_until(
        lambda: not any(r["lag_entry_count"] for r in cluster.wait_until_healthy()["replicas"]),
        20,
        "replicas without lag",
    )
    wait_until(lambda: all((path / "space-reserve").exists() for path in paths), 20, "reserves")
    for replica_id, path in zip(cluster.replica_ids, paths, strict=True):
        cluster.stop_node(replica_id)
        fill_disk(path)
    for replica_id in cluster.replica_ids:
        cluster.start_coordinator(replica_id)
    cluster.wait_until_healthy()
    return small_path


def delete_job(cluster):
    for replica_id in cluster.list_exited_replicas():
        cluster.start_coordinator(replica_id)
    return "error" not in cluster.try_command("delete", 1)


def test_refused_submits_exhaust_space_reserve(request, directory, is_control):
    if rerun_in_mount_namespace(request, directory):
        return
    with Cluster(directory) as cluster:
        small_path = restart_on_full_disks(request, cluster)

        def is_submit_refused():
            return "are full" in cluster.try_command("submit", small_path).get("message", "")

        require(is_submit_refused(), "the disks are not full")
        refusal_count = 1
        while refusal_count < (10 if is_control else 5000) and is_submit_refused():
            refusal_count += 1
        is_deleted = wait_until(lambda: delete_job(cluster), 15)
        assert is_deleted, f"cannot delete job 1 after {refusal_count} refusals"


def test_full_disks_keep_the_results_of_request_ids(request, directory):
    if rerun_in_mount_namespace(request, directory):
        return
    with Cluster(directory) as cluster:
        small_path = restart_on_full_disks(request, cluster)

        def get_error(*arguments):
            return cluster.try_command(*arguments).get("error")

        def is_recorded():
            return get_error("delete", 9, "--request-id", next(request_ids)) == "unknown_job"

        def is_python_submit_unrecorded():
            with pytest.raises(shunter.ShunterError, match="are full") as caught:
                shunter.Client(cluster.config_path).submit_job(small_path)
            return isinstance(caught.value, shunter.NoQuorumError) and caught.value.is_out_of_space

        # The snapshot that follows a start on full disks empties the log once.
        request_ids = iter(range(100_000))
        wait_until(
            lambda: get_error("delete", 9, "--request-id", "a") == "unknown_job", 30, "a result"
        )
        assert not all(is_recorded() for _ in range(1000)), "every refusal has an entry"
        assert get_error("delete", 9, "--request-id", "a") == "unknown_job"
        assert wait_until(is_python_submit_unrecorded, 60)
        require_success(cluster.run_command("delete", 1))
        assert wait_until(lambda: get_error("submit", small_path) is None, 60)


def test_other_process_takes_released_reserve(request, directory, is_control):
    if rerun_in_mount_namespace(request, directory):
        return
    with Cluster(directory) as cluster:
        restart_on_full_disks(request, cluster)
        for replica_id in cluster.replica_ids:
            cluster.stop_node(replica_id)
            if not is_control:
                fill_disk(cluster.get_data_directory(replica_id))
        for replica_id in cluster.replica_ids:
            cluster.start_coordinator(replica_id)
        assert wait_until(lambda: delete_job(cluster), 15), "cannot delete job 1"


def test_full_disks_refuse_submit_whose_job_exists(request, directory):
    if rerun_in_mount_namespace(request, directory):
        return
    with Cluster(directory) as cluster:
        restart_on_full_disks(request, cluster)
        request_id = cluster.run_command("status", 1)["options"]["request_id"]
        # Each refusal adds an entry, until the log has 16 KiB.
        errors = (cluster.try_command("delete", 99)["error"] for _ in range(400))
        require("no_quorum" in errors, "the log has not reached its limit")
        result = cluster.try_command("submit", directory / "large.mps", "--request-id", request_id)
        assert result.get("job_id") == "1", result


def test_repeated_submits_leave_the_reserve_to_delete(request, directory):
    if rerun_in_mount_namespace(request, directory):
        return
    model_path = directory / "model.lp"
    model_path.write_text("Minimize\n x\nSubject To\n c: x >= 3\nEnd\n")
    with Cluster(directory) as cluster:
        paths = {index: cluster.get_data_directory(index) for index in cluster.replica_ids}
        for path in paths.values():
            mount_tmpfs(request, path, 20)
        cluster.bootstrap_cluster()
        arguments = [model_path, "--request-id", "week-12"]
        require_success(cluster.run_command("cancel", cluster.submit_job(*arguments)))
        for replica_id, path in paths.items():
            wait_until((path / "space-reserve").exists, 20, "a reserve")
            cluster.stop_node(replica_id)
            fill_disk(path)
        for replica_id in paths:
            cluster.start_coordinator(replica_id)
        cluster.wait_until_healthy()
        results = (cluster.try_command("submit", *arguments) for _ in range(5000))
        refusal = next((result for result in results if result.get("job_id") != "1"), {})
        assert refusal.get("error") == "no_quorum" and "are full" in refusal["message"], refusal
        assert wait_until(lambda: delete_job(cluster), 15), "cannot delete job 1"


def test_refused_deletes_bypass_full_disk_log_limit(request, directory):
    if rerun_in_mount_namespace(request, directory):
        return
    with Cluster(directory) as cluster:
        restart_on_full_disks(request, cluster)

        def delete_unknown_job():
            # At this rate, the log gains less than 16 KiB in the 5 s until the snapshot of a deletion.
            time.sleep(0.1)
            return cluster.try_command("delete", 99)["error"]

        errors = (delete_unknown_job() for _ in range(400))
        assert "no_quorum" in errors, "every refusal has an entry"
