"""A repeated submit of a retired job applies none of its relations a second time."""

from support.cluster import Cluster
from support.commands import require_success
from support.faulty_worker import retire_job
from support.models import create_market_split

HARD_MODEL, _ = create_market_split(8, 70, 1)
BASE_MODEL = "Maximize\n duty_1_a\nSubject To\n duty_1_a + duty_2_a <= 1\nGeneral\n duty_1_a\nEnd\n"


def test_retry_of_retired_submit_replaces_again(directory, is_control):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        path = cluster.write_file("model.lp", HARD_MODEL)
        base_id = cluster.submit_job(path)
        arguments = [path, "--audit", "--start-job", base_id, "--replace", "--request-id", "replan"]
        job_id = cluster.submit_job(*arguments)
        if not is_control:
            retire_job(cluster, job_id)
        require_success(cluster.run_command("resume", base_id))
        cluster.submit_job(*arguments)
        assert cluster.run_command("status", base_id)["status"] in ("queued", "running")


def test_successor_keeps_reference_of_deleted_start_job(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        path = cluster.write_file("model.lp", HARD_MODEL)
        cluster.start_worker()
        base_id = cluster.submit_job(cluster.write_file("base.lp", BASE_MODEL))
        require_success(cluster.run_command("wait", base_id))
        cluster.stop_node("worker")
        arguments = [path, "--audit", "--start-job", base_id, "--change-penalty", 1]
        job_id = cluster.submit_job(*arguments, "--request-id", "replan")
        retired = retire_job(cluster, job_id)
        require_success(cluster.run_command("delete", base_id))
        successor = cluster.run_command("submit", *arguments, "--request-id", "replan")
        assert successor.get("job_id") not in (None, job_id), successor
        assert successor["model"]["hash"] == retired["model"]["hash"]


def test_successor_waits_for_successor_of_predecessor(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        base_arguments = [cluster.write_file("model.lp", HARD_MODEL), "--audit", "--request-id"]
        base_id = cluster.submit_job(*base_arguments, "base")
        arguments = [*base_arguments, "scenario", "--after", base_id, "--start-job", base_id]
        job_id = cluster.submit_job(*arguments)
        for retired_id in base_id, job_id:
            retire_job(cluster, retired_id)
        base_successor_id = cluster.submit_job(*base_arguments, "base")
        successor = require_success(cluster.run_command("submit", *arguments))
        assert successor["waiting_reason"] == f"queued until job {base_successor_id} ends"
