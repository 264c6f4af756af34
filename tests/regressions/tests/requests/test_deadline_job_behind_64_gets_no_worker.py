"""A job with a deadline gets a worker, however many jobs are queued before it."""

import shunter

from support.cluster import Cluster
from support.models import SMALL_MODEL, create_market_split


def test_deadline_job_gets_a_worker(directory, is_control):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        client = shunter.Client(cluster.config_path)
        path = cluster.write_file("model.lp", create_market_split(7, 70, 1)[0])
        for _ in range(10 if is_control else 70):
            client.submit_job(path)
        cluster.start_workers(2)
        options = ["--deadline", "2099-01-01T00:00:00Z"]
        job_id = cluster.submit_job(cluster.write_file("urgent.lp", SMALL_MODEL), *options)
        job = cluster.api.wait_for_status(job_id, lambda job: job["finished_at"], "the end", 60)
        assert job["status"] == "optimal"
        assert client.get_status("1").status == "running"
