"""docs/operations/replication.md, disk faults: a submit that fits on no majority fails with the missing bytes.

All three disks have 10 MiB free, and the stored model has 22 MiB. With --control, the leader's disk
has space for the model, and only those of the followers are limited.
"""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.base import (
    describe_result,
    limit_free_space,
    mount_tmpfs,
    rerun_in_mount_namespace,
    wait_until,
)
from support.cluster import Cluster
from support.commands import require_success, run_shunter

FREE_BYTES = 10 << 20


def test_oversized_submit_stops_equal_disks(request, directory, is_control):
    if rerun_in_mount_namespace(request, directory):
        return
    model_path = directory / "model.mps"
    require_success(run_shunter("generate", "rail", "--variables", 100_000, "--output", model_path))
    with Cluster(directory) as cluster:
        paths = {index: cluster.get_data_directory(index) for index in cluster.replica_ids}
        for path in paths.values():
            mount_tmpfs(request, path, 200)
        leader_id = cluster.bootstrap_cluster()["leader_id"]
        for replica_id, path in paths.items():
            wait_until((path / "space-reserve").exists, 20, "a reserve")
            if not (is_control and replica_id == leader_id):
                limit_free_space(path, FREE_BYTES)
        result = cluster.try_command("submit", model_path)
        jobs, exited_ids = cluster.list_jobs(), cluster.list_exited_replicas()
    assert "too full" in result.get("message", "") and not exited_ids, describe_result(
        "a refusal with the missing bytes, and three running replicas",
        f"{result}; replicas {exited_ids} have exited; `jobs` returns {jobs}",
    )


@pytest.mark.parametrize(
    ("seeds", "expected_job_count"),
    [((1, 2, 3, 4), 1), ((1, 1, 1, 1), 4)],
    ids=["distinct", "equal"],
)
def test_concurrent_submits_share_the_free_space_of_the_leader(
    request, directory, seeds, expected_job_count
):
    """Each disk has the space for one model of 4.3 MiB."""
    if rerun_in_mount_namespace(request, directory):
        return
    model_paths = [directory / f"model{seed}.mps" for seed in seeds]
    for seed, path in zip(seeds, model_paths, strict=True):
        options = ["--variables", 20_000, "--seed", seed, "--output", path]
        require_success(run_shunter("generate", "rail", *options))
    with Cluster(directory) as cluster, ThreadPoolExecutor(len(seeds)) as executor:
        paths = [cluster.get_data_directory(index) for index in cluster.replica_ids]
        for path in paths:
            mount_tmpfs(request, path, 200)
        cluster.bootstrap_cluster()
        for path in paths:
            wait_until((path / "space-reserve").exists, 20, "a reserve")
            limit_free_space(path, 7 << 20)
        results = list(executor.map(lambda path: cluster.try_command("submit", path), model_paths))
        assert not cluster.list_exited_replicas()
        messages = [result["message"] for result in results if "error" in result]
        assert len(results) - len(messages) == expected_job_count, results
        assert all("too full" in message for message in messages), messages
