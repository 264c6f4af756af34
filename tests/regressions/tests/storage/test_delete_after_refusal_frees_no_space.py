"""O14: after the refusal that says "remove jobs with `shunter delete`", `delete` frees the space.

No replica restarts. The model that a deleted job shares with a remaining job must stay.
`test_delete_frees_all_disks_that_lack_space_for_a_blob` covers the refusal of a worker's file.
"""

from support.base import (
    limit_free_space,
    mount_tmpfs,
    require,
    rerun_in_mount_namespace,
    wait_until,
)
from support.cluster import Cluster
from support.commands import require_success, run_shunter


def submit_model(cluster, seed):
    """Submits a model of 4.3 MiB, and returns its job or the error."""
    path = cluster.directory / "model.mps"
    options = ["--variables", 20000, "--seed", seed, "--output", path]
    require_success(run_shunter("generate", "rail", *options))
    return cluster.try_command("submit", path)


def test_delete_after_refusal_frees_no_space(request, directory):
    if rerun_in_mount_namespace(request, directory):
        return
    with Cluster(directory) as cluster:
        paths = [cluster.get_data_directory(index) for index in cluster.replica_ids]
        for path in paths:
            mount_tmpfs(request, path, 200)
        cluster.bootstrap_cluster()
        jobs = [require_success(submit_model(cluster, seed)) for seed in (1, 2, 1)]

        def count_model_copies(job):
            return sum((path / f"blob-{job['model']['hash']}").exists() for path in paths)

        wait_until(lambda: all(count_model_copies(job) == 3 for job in jobs), 20, "the models")
        for path in paths:
            wait_until((path / "space-reserve").exists, 20, "a reserve")
            limit_free_space(path, 2 << 20)
        refusal = submit_model(cluster, 3)
        require("too full" in refusal.get("message", ""), f"the model was not refused: {refusal}")
        for job in jobs[:2]:
            require_success(cluster.run_command("cancel", job["job_id"]))
            require_success(cluster.run_command("delete", job["job_id"]))
        is_freed = wait_until(lambda: count_model_copies(jobs[1]) == 0, 60)
        assert is_freed, "the model of deleted job 2 is still stored"
        require_success(submit_model(cluster, 3))
        assert count_model_copies(jobs[2]) == 3
        assert not cluster.list_exited_replicas()
