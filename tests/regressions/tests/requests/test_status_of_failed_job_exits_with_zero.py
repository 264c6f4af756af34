"""Each command that prints the status `failed` exits with 1."""

from support.base import require
from support.cluster import Cluster

INFINITE_COUNT_MODEL = "Minimize\n obj: x\nSubject To\n c: x + y >= 1\nGeneral\n x y\nEnd\n"


def test_status_of_failed_job_exits_with_zero(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        job_id = cluster.submit_job(cluster.write_file("model.lp", INFINITE_COUNT_MODEL), "--count")
        require(cluster.run_command("wait", job_id)["status"] == "failed", "the job has not failed")
        for command, *options in (["status"], ["cancel"], ["solution", "--solution", "/dev/null"]):
            result = cluster.run_command(command, job_id, *options)
            assert (result["status"], result["exit_code"]) == ("failed", 1)
