"""docs/user/objectives.md, Time for each level: `resume` continues an unproven level, also after `gap_limit`.

With --control, the first run has the gap 0 and ends by its time limit.
"""

import random

import pytest

from support.base import require
from support.cluster import Cluster
from support.level_jobs import (
    create_odd_split,
    extend_until,
    wait_for_status,
    write_levels,
    write_plan,
)
from support.models import format_terms


@pytest.mark.parametrize("options", [["--time-limit", 3600], ["--gap", 0, "--no-time-limit"]])
def test_resume_never_returns_to_unproven_level(directory, is_control, options):
    generator, demand = random.Random(1), create_odd_split()
    crews, rows = [f"crew_{index}" for index in range(30)], demand.format_rows()
    cost = format_terms([generator.randrange(900, 1100) for _ in crews], crews)
    for row in range(10):
        weights = [generator.randrange(100) for _ in crews]
        rows.append(f"cover_{row}: {format_terms(weights, crews)} >= {sum(weights) // 2}")
    objectives = {"shortage": demand.total_slack, "cost": cost}
    model_path = write_levels(directory / "model.lp", objectives, rows, demand.names + crews)
    start_path = write_plan(directory / "start.sol", demand.point | dict.fromkeys(crews, 1))
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        gap = 0 if is_control else 0.04
        job_id = cluster.submit_job(
            model_path, "--start", start_path, "--time-limit", 2, "--gap", gap
        )
        first = extend_until(cluster, job_id, lambda job: is_control and job["objective"])
        require(is_control or first["status"] == "gap_limit", first)
        assert "error" not in cluster.run_command("resume", job_id, *options)
        seconds = first["levels"][0]["elapsed_seconds"]
        job = wait_for_status(
            cluster,
            job_id,
            lambda job: job["finished_at"] or job["levels"][0]["elapsed_seconds"] > seconds + 1,
            "a return or the end",
        )
        assert job["levels"][0]["elapsed_seconds"] > seconds + 1
        assert job["objective"] <= first["objective"] and job["bound"] >= first["bound"]
