"""docs/user/objectives.md, Plans: each later level tries every start, also one that has begun before.

A worker completes the start at the first level, which it ties. With --control, the start arrives at
the last level.
"""

from support.base import require
from support.cluster import Cluster
from support.level_jobs import (
    MarketSplit,
    create_odd_split,
    extend_until,
    wait_for_status,
    write_levels,
    write_plan,
)
from support.solves import write_solution


def test_resumed_level_never_tries_partial_start(directory, is_control):
    demand, roster = create_odd_split(), MarketSplit("roster", 8, seed=2)
    objectives = {"shortage": demand.total_slack, "deviation": roster.total_slack}
    rows, names = demand.format_rows() + roster.format_rows(), demand.names + roster.names
    model_path = write_levels(directory / "model.lp", objectives, rows, names)
    first_path = write_plan(directory / "first.sol", demand.point | roster.origin)
    values = demand.point | roster.point
    partial_path = write_solution(directory / "partial.sol", {name: values[name] for name in names})
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        job_id = cluster.submit_job(model_path, "--start", first_path, "--time-limit", 2)
        job = extend_until(cluster, job_id, lambda job: job["objective"])
        require(job["objective"], job)
        if is_control:
            limit = job["elapsed_seconds"] + 1
            cluster.run_command("resume", job_id, "--start", partial_path, "--time-limit", limit)
        else:
            cluster.run_command("resume", job_id, "--no-time-limit")
            wait_for_status(cluster, job_id, lambda job: job["levels"][0]["is_current"], "a return")
            cluster.run_command("update", job_id, "--start", partial_path)
            wait_for_status(
                cluster, job_id, lambda job: job["start"]["outcome"] == "repaired", "the repair"
            )
            cluster.run_command("cancel", job_id)
        job = extend_until(cluster, job_id, lambda job: job["objective"] == 0)
        assert job["objective"] == 0
