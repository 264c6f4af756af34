"""docs/user/sharing.md, Scenarios: a job with `--after` starts from the final plan of `--start-job`.

The first level of the earlier plan and the last level of the final one are both 0. With --control,
the last level has the constant 1.
"""

from support.cluster import Cluster
from support.level_jobs import wait_for_status, write_levels, write_plan
from support.models import write_lp

ROWS = ["crew: own + agency + skip = 1", "hours: overtime - 2 agency >= 0"]
NAMES = ["own", "agency", "skip"]


def test_after_keeps_stale_start_of_job_with_levels(directory, is_control):
    objectives = {"uncovered": "skip", "extra": "overtime + 1" if is_control else "overtime"}
    week_path = write_levels(directory / "week.lp", objectives, ROWS, NAMES)
    start_path = write_plan(directory / "start.sol", {"agency": 1, "overtime": 2})
    scenario_path = directory / "scenario.lp"
    write_lp(scenario_path, ["400 own", "1900 agency", "5000 skip"], ROWS, NAMES)
    # Without a worker, each job keeps its start as its plan.
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        blocker_id = cluster.submit_job(scenario_path)
        week_id = cluster.submit_job(week_path, "--after", blocker_id, "--start", start_path)
        scenario_id = cluster.submit_job(scenario_path, "--after", week_id, "--start-job", week_id)
        cluster.run_command("cancel", blocker_id)
        wait_for_status(cluster, week_id, lambda job: job["objective"], "the last level")
        cluster.run_command("update", week_id, "--start", write_plan(start_path, {"own": 1}))
        cluster.run_command("cancel", week_id)
        scenario = wait_for_status(
            cluster, scenario_id, lambda job: job["status"] == "running", "the release"
        )
        assert scenario["objective"] == 400
