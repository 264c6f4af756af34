"""docs/user/objectives.md, Status: `detail` names an unproven level, beside any other notice.

With --control, the job ends by its time limit.
"""

from support.base import require
from support.cluster import Cluster
from support.level_jobs import (
    MarketSplit,
    create_odd_split,
    extend_until,
    wait_for_stop,
    write_levels,
    write_plan,
)

NOTICE = 'the level "shortage" is not proven'


def test_stall_detail_hides_unproven_level(directory, is_control):
    demand, roster = create_odd_split(), MarketSplit("roster", 8, seed=2)
    objectives = {"shortage": demand.total_slack, "deviation": roster.total_slack}
    rows, names = demand.format_rows() + roster.format_rows(), demand.names + roster.names
    model_path = write_levels(directory / "model.lp", objectives, rows, names)
    start_path = write_plan(directory / "start.sol", demand.point | roster.origin)
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        job_id = cluster.submit_job(model_path, "--start", start_path, "--time-limit", 2)
        job = extend_until(cluster, job_id, lambda job: job["objective"])
        require(NOTICE in job["detail"], job)
        if is_control:
            return
        cluster.run_command("resume", job_id, "--stall-time", 0.2)
        detail = wait_for_stop(cluster, job_id)["detail"]
        assert "stopped by stall_time" in detail and NOTICE in detail
        cluster.stop_node("worker")
        cluster.run_command("resume", job_id, "--no-stall-time")
        new_id = cluster.submit_job(model_path, "--start-job", job_id, "--replace")
        detail = cluster.run_command("status", job_id)["detail"]
        assert f"replaced by job {new_id}" in detail and NOTICE in detail
