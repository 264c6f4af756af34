"""J21: `update` drops a feasible start whose check takes over 2 s, if it also stops the job.

--control leaves out the row that has no exact solution, so that the check needs no cold LP solve.
"""

from support.base import require
from support.cluster import Cluster
from support.commands import require_success, try_shunter
from support.models import write_covering_model_and_start

ROW_COUNT = 10_000


def test_slow_start_check_is_ignored(directory, is_control):
    model_path, start_path = write_covering_model_and_start(directory, False, ROW_COUNT)
    if not is_control:
        rows = "Subject To\n whole: 3 share = 1\n third: share = 0.33333333\n"
        model_path.write_text(model_path.read_text().replace("Subject To\n", rows))
        start_path.write_text(start_path.read_text() + "share 0.33333333\n")
    result = try_shunter("check", model_path, start_path)
    require(result.get("feasible"), f"check refuses the start: {result}")
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        command = ["update", cluster.submit_job(model_path), "--start", start_path]
        job = require_success(cluster.run_command(*command, "--time-limit", 0, timeout_seconds=300))
    require(job["status"] == "time_limit", f"the status is {job['status']}")
    assert job["objective"] is not None, job["start"]
