"""docs/user/cli.md: `resume --gap 0` continues a cancelled job whose last level is not proven.

With --control, the job is not queued and cancelled in between.
"""

import random

from support.base import require
from support.cluster import Cluster
from support.commands import require_success
from support.level_jobs import wait_for_stop, write_levels
from support.models import SMALL_MODEL, format_terms

MAX_MODEL_COUNT = 10


def write_cover_model(path, seed):
    generator, names = random.Random(seed), [f"x{index}" for index in range(20)]
    sums = [format_terms([generator.randrange(1, 100) for _ in names], names) for _ in range(5)]
    rows = [*(f"{terms} >= 500" for terms in sums[1:]), "x0 + shortage >= 1"]
    return write_levels(path, {"service": "shortage", "cost": sums[0]}, rows, [*names, "shortage"])


def solve_to_gap_limit(cluster):
    """Returns a job whose gap has pruned every leaf of its last level."""
    for seed in range(MAX_MODEL_COUNT):
        path = write_cover_model(cluster.directory / "model.lp", seed)
        job = wait_for_stop(cluster, cluster.submit_job(path, "--gap", 0.01))
        if job["status"] == "gap_limit" and job["open_node_count"] == 0:
            return job["job_id"]
    require(False, "no job ended as gap_limit without an open node")


def test_cancel_of_resumed_gap_limit_job_is_final(directory, is_control):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        job_id = solve_to_gap_limit(cluster)
        cluster.stop_node("worker")
        cluster.submit_job(cluster.write_file("other.lp", SMALL_MODEL), "--priority", 1)
        if not is_control:
            job = require_success(cluster.run_command("resume", job_id))
            if job["status"] == "queued":
                require_success(cluster.run_command("cancel", job_id))
        result = cluster.run_command("resume", job_id, "--gap", 0)
        assert "error" not in result, result["message"]
        cluster.start_worker()
        assert wait_for_stop(cluster, job_id)["status"] == "optimal"
