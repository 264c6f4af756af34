"""docs/user/objectives.md, Status: `cutoff` needs a proof of every earlier level.

The optimum is (0, 1, 0). Under an unproven shortage, the second level is 0, which forces the cost 10.
With --control, the optimum is a start.
"""

from support.cluster import Cluster
from support.level_jobs import (
    MarketSplit,
    extend_until,
    list_objectives,
    wait_for_stop,
    write_levels,
    write_plan,
)


def test_cutoff_status_rests_on_unproven_level(directory, is_control):
    split = MarketSplit("demand", 8, seed=1)
    objectives = {"shortage": split.total_slack, "spares": "spare", "cost": "10 hired"}
    rows = [
        *split.format_rows(),
        f"cover: spare + {split.total_slack} >= 1",
        "crew: spare + hired >= 1",
    ]
    names = [*split.names, "spare", "hired"]
    model_path = write_levels(directory / "model.lp", objectives, rows, names, split.slack_names)
    best_path = write_plan(directory / "best.sol", split.point | {"spare": 1})
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        options = ["--start", best_path] if is_control else []
        job_id = cluster.submit_job(model_path, "--cutoff", 5, "--time-limit", 3, *options)
        job = extend_until(cluster, job_id, lambda job: job["bound"] is not None)
        if not is_control:
            assert (job["status"], job["is_resumable"]) == ("time_limit", True)
            assert '"shortage" is not proven' in job["detail"]
            cluster.run_command("resume", job_id, "--start", best_path)
        job = wait_for_stop(cluster, job_id)
        assert (job["status"], list_objectives(job)) == ("optimal", [0, 1, 0])
