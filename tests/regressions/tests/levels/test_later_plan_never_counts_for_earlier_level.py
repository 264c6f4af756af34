"""P2: a plan of a later level that improves an earlier one counts for that level.

Otherwise the earlier level's limit lets the next plan lose that gain. With --control, the plan is a
complete start, which the leader compares with the first level.
"""

from support.base import require
from support.cluster import Cluster
from support.level_jobs import (
    MarketSplit,
    create_odd_split,
    extend_until,
    list_objectives,
    write_levels,
    write_plan,
)
from support.solves import write_solution


def test_later_plan_never_counts_for_earlier_level(directory, is_control):
    demand, roster = create_odd_split(), MarketSplit("roster", 8, seed=2)
    rows = demand.format_rows() + roster.format_rows(lambda _, side: f"+ {side} penalty")
    objectives = {"shortage": f"{demand.total_slack} + penalty", "cost": "100 penalty"}
    names = [*demand.names, *roster.names, "penalty"]
    model_path = write_levels(directory / "model.lp", objectives, rows, names)
    first_path = write_plan(directory / "first.sol", demand.point | {"penalty": 1})
    write_start = write_plan if is_control else write_solution
    start_path = write_start(directory / "start.sol", demand.point | roster.point)
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        job_id = cluster.submit_job(model_path, "--start", first_path, "--time-limit", 2)
        job = extend_until(cluster, job_id, lambda job: job["objective"])
        require(list_objectives(job) == [4, 100], job)
        limit = job["elapsed_seconds"] + 1
        cluster.run_command("resume", job_id, "--start", start_path, "--time-limit", limit)
        job = extend_until(cluster, job_id, lambda job: job["objective"] == 0)
        assert list_objectives(job) == [3, 0]
