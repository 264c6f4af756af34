"""docs/user/cli.md, Job status: a job that cannot store its next level says so, and pauses.

With --control, the disk has space.
"""

import random

from support.base import limit_free_space, mount_tmpfs, require, rerun_in_mount_namespace
from support.cluster import Cluster
from support.commands import require_success
from support.level_jobs import MarketSplit, wait_for_status, write_plan
from support.models import format_terms, write_lp

COLUMN_COUNT = 30_000


def test_level_switch_waits_on_full_disks_without_reason(request, directory, is_control):
    if rerun_in_mount_namespace(request, directory):
        return
    generator, split = random.Random(1), MarketSplit("demand", 8, seed=1)
    names, model_path = [f"y_{index}" for index in range(COLUMN_COUNT)], directory / "model.lp"
    # Random numbers keep the compressed model above 256 KiB.
    cost, need = (format_terms([generator.randrange(1, 10**9) for _ in names], names) for _ in "ab")
    rows = [*split.format_rows(lambda *_: ""), f"need: {need} >= 1"]
    write_lp(model_path, [cost], rows, split.names + names)
    start_path = write_plan(directory / "best.sol", split.point | {"y_0": 1})
    with Cluster(directory, replica_count=1) as cluster:
        disk = cluster.get_data_directory(1)
        mount_tmpfs(request, disk, 60)
        cluster.bootstrap_cluster()
        job_id = cluster.submit_job(model_path, "--relax-rows", "demand_*")
        limit_free_space(disk, 50 << 20 if is_control else 200_000)
        # This start has no violation, and so ends the first level.
        job = cluster.run_command("update", job_id, "--start", start_path)
        require(job["levels"][0]["objective"] == 0, job)
        cluster.start_worker()
        if not is_control:
            job = wait_for_status(
                cluster, job_id, lambda job: job["elapsed_seconds"] > 1, "a worker"
            )
            assert "cannot begin the next objective level" in (job["waiting_reason"] or "")
            job = wait_for_status(
                cluster, job_id, lambda job: not job["assigned_worker_count"], "a pause"
            )
            small_path = cluster.write_file("small.lp", "Minimize\n x\nSubject To\n x >= 1\nEnd\n")
            require_success(cluster.run_command("wait", cluster.submit_job(small_path)))
            assert (
                cluster.run_command("status", job_id)["elapsed_seconds"]
                < job["elapsed_seconds"] + 1
            )
            limit_free_space(disk, 50 << 20)
        wait_for_status(cluster, job_id, lambda job: job["bound"] is not None, "the next level")
