"""docs/user/objectives.md, Plans: a start counts for the first level that it improves.

It improves an integral level of 4e9 by 1. With --control, the level lacks that constant.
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


def test_start_that_improves_large_level_counts_as_tie(directory, is_control):
    constant = 0 if is_control else 4_000_000_000
    demand, roster = create_odd_split(), MarketSplit("roster", 8, seed=2)
    rows = demand.format_rows() + roster.format_rows(lambda _, side: f"+ {side} penalty")
    objectives = {
        "cents": f"{demand.total_slack} + penalty + {constant} fixed",
        "overtime": " + ".join(roster.names),
    }
    names = [*demand.names, *roster.names, "penalty", "fixed"]
    model_path = directory / "model.lp"
    write_levels(model_path, objectives, [*rows, "need: fixed >= 1"], names, demand.slack_names)
    first_path = write_plan(directory / "first.sol", demand.point | {"fixed": 1, "penalty": 1})
    better_path = write_plan(directory / "better.sol", demand.point | roster.point | {"fixed": 1})
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        job_id = cluster.submit_job(model_path, "--start", first_path, "--time-limit", 2)
        job = extend_until(cluster, job_id, lambda job: job["objective"] == 0)
        require(list_objectives(job) == [constant + 4, 0], job)
        cluster.stop_node("worker")
        job = cluster.run_command("resume", job_id, "--start", better_path)
        assert job["levels"][0]["objective"] == constant + 3
