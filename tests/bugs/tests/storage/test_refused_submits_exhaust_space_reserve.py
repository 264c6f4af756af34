"""R13, O14: each submit that full disks refuse is written to the log. A script that retries its submit
exhausts the released reserve, after which no replica runs and `delete` is impossible.

With --control, the script makes 10 attempts.
"""

import contextlib

import pytest

from support.base import mount_tmpfs, require, rerun_in_mount_namespace, wait_until
from support.command_cluster import Cluster, require_success, run_shunter


@pytest.mark.xfail(reason="Each refusal is written to the log", raises=AssertionError)
def test_refused_submits_exhaust_space_reserve(request, directory, is_control):
    if rerun_in_mount_namespace(request, directory):
        return
    large_path, small_path = directory / "large.mps", directory / "small.lp"
    require_success(run_shunter("generate", "rail", "--variables", 20000, "--output", large_path))
    small_path.write_text("Minimize\n x\nSubject To\n c: x >= 3\nEnd\n")
    with Cluster(directory) as cluster:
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
            with contextlib.suppress(OSError), open(path / "filler", "wb", buffering=0) as file:
                while file.write(bytes(4096)):
                    pass
        for replica_id in cluster.replica_ids:
            cluster.start_coordinator(replica_id)
        cluster.wait_until_healthy()

        def is_submit_refused():
            return "are full" in cluster.run_command("submit", small_path).get("message", "")

        def delete_job():
            for replica_id in cluster.list_exited_replicas():
                cluster.start_coordinator(replica_id)
            return "error" not in cluster.run_command("delete", 1)

        require(is_submit_refused(), "the disks are not full")
        refusal_count = 1
        while refusal_count < (10 if is_control else 5000) and is_submit_refused():
            refusal_count += 1
        assert wait_until(delete_job, 15), f"cannot delete job 1 after {refusal_count} refusals"
