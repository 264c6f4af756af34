"""docs/user/objectives.md, Plans: the later levels break a tie, also for a start that a worker repairs.

The start ties the first level and is cheaper. With --control, it is complete and needs no repair.
"""

from support.base import require
from support.cluster import Cluster
from support.commands import require_success
from support.level_jobs import (
    create_odd_split,
    fetch_plan,
    wait_for_status,
    write_levels,
    write_plan,
)
from support.solves import write_solution


def test_repaired_start_that_ties_is_not_the_plan(directory, is_control):
    demand = create_odd_split()
    objectives = {"shortage": demand.total_slack, "cost": "400 own + 1900 agency"}
    rows, names = (
        [*demand.format_rows(), "crew: own + agency = 1"],
        [*demand.names, "own", "agency"],
    )
    model_path = write_levels(directory / "model.lp", objectives, rows, names)
    first_path = write_plan(directory / "first.sol", demand.point | {"agency": 1})
    values = demand.point | {"own": 1, "agency": 0}
    if is_control:
        start_path = write_plan(directory / "start.sol", values)
    else:
        start_path = write_solution(directory / "start.sol", {name: values[name] for name in names})
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        job_id = cluster.submit_job(model_path, "--start", first_path)
        require_success(cluster.run_command("update", job_id, "--start", start_path))
        cluster.start_worker()
        job = wait_for_status(
            cluster, job_id, lambda job: job["start"]["outcome"] != "pending", "the repair"
        )
        require(job["start"]["outcome"] in ("accepted", "repaired"), job)
        require_success(cluster.run_command("cancel", job_id))
        assert "own" in fetch_plan(cluster, job_id)
