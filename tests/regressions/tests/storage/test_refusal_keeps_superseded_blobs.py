"""docs/operations/replication.md, The data directory: a replica that lacks space frees its obsolete blobs.

A job replaces its root state several times. Three equal disks then lack the space for a model only
because of the superseded versions, which the last 256 log entries pin even after a snapshot. With
--control, the `delete` of a job of one variable purges those entries.
"""

import contextlib

from support.base import (
    describe_result,
    limit_free_space,
    mount_tmpfs,
    require,
    rerun_in_mount_namespace,
    wait_until,
)
from support.cluster import Cluster
from support.commands import require_success, run_shunter

FREE_BYTES, SUPERSEDED_BYTES = 600 << 10, 800 << 10


def list_blob_sizes(path):
    sizes = []
    for blob_path in path.glob("blob-*"):
        with contextlib.suppress(FileNotFoundError):
            sizes.append(blob_path.stat().st_size)
    return sorted(sizes)


def test_refusal_keeps_superseded_blobs(request, directory, is_control):
    if rerun_in_mount_namespace(request, directory):
        return
    model_path, small_path = directory / "model.mps", directory / "small.lp"
    small_path.write_text("Minimize\n x\nSubject To\n c: x >= 3\nEnd\n")

    def generate_model(variable_count):
        options = ["--variables", variable_count, "--output", model_path]
        require_success(run_shunter("generate", "rail", *options))
        return model_path

    with Cluster(directory) as cluster:
        paths = [cluster.get_data_directory(index) for index in cluster.replica_ids]
        for path in paths:
            mount_tmpfs(request, path, 200)
        cluster.bootstrap_cluster()
        cluster.submit_job(generate_model(20_000))
        small_job_id = cluster.submit_job(small_path)
        cluster.start_worker(thread_count=2)
        # The three largest blobs are the model, the presolved model and the current root state.
        wait_until(
            lambda: sum(list_blob_sizes(paths[0])[:-3]) > SUPERSEDED_BYTES, 600, "root states"
        )
        cluster.stop_node("worker")
        require_success(cluster.run_command("cancel", small_job_id))
        wait_until(
            lambda: not any(r["lag_entry_count"] for r in cluster.wait_until_healthy()["replicas"]),
            20,
            "replicas without lag",
        )
        for path in paths:
            limit_free_space(path, FREE_BYTES)
        results = [cluster.try_command("submit", generate_model(4000))]
        require("too full" in results[0].get("message", ""), f"no refusal: {results[0]}")
        if is_control:
            require_success(cluster.run_command("delete", small_job_id))
        is_freed = wait_until(
            lambda: all(sum(list_blob_sizes(p)[:-3]) < SUPERSEDED_BYTES / 2 for p in paths), 40
        )
        assert is_freed, describe_result(
            "no superseded root state", f"blobs of the sizes {list_blob_sizes(paths[0])}"
        )
