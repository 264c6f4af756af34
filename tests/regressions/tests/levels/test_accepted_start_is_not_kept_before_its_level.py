"""docs/user/cli.md, Job options: a complete feasible start is the job's solution when `update` returns.

The start ties the first levels and is cheaper. With --control, it improves the first level.
"""

from support.cluster import Cluster
from support.level_jobs import fetch_plan, write_levels, write_plan


def test_accepted_start_is_not_kept_before_its_level(directory, is_control):
    objectives = {
        "uncovered": "skip_1 + skip_2",
        "changes": "spare",
        "cost": "400 own + 1900 agency + 100 night + 10 spare",
    }
    rows = ["crew_1: night + skip_1 = 1", "crew_2: own + agency + spare + skip_2 = 1"]
    names = ["own", "agency", "spare", "night", "skip_1", "skip_2"]
    model_path = write_levels(directory / "week.lp", objectives, rows, names)
    first_plan = {"skip_1": 1, "skip_2" if is_control else "agency": 1}
    best_plan = {"skip_1": 1, "own": 1}
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        start_path = write_plan(directory / "start.sol", first_plan)
        job_id = cluster.submit_job(model_path, "--start", start_path)
        # The last two are worse at the second and at the third level.
        for plan in [best_plan, {"skip_1": 1, "spare": 1}, {"skip_1": 1, "agency": 1}]:
            job = cluster.run_command("update", job_id, "--start", write_plan(start_path, plan))
            assert job["start"]["outcome"] == "accepted"
            assert fetch_plan(cluster, job_id) == best_plan
