"""A start whose repaired solution ends the job is `repaired`."""

import shunter

from support.cluster import Cluster
from support.models import create_market_split


def test_outcome_does_not_wait_for_the_report_of_the_worker(directory):
    model, solution = create_market_split(8, 70, 1)
    # It leaves the slacks and one duty undecided. The only completion without slack is optimal.
    start = {name: int(value) for name, value in map(str.split, solution.splitlines()[2:])}
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        client = shunter.Client(cluster.config_path)
        job_id = client.submit_job(cluster.write_file("model.lp", model)).job_id
        cluster.api.wait_for_status(job_id, lambda job: job["bound"] is not None, "a bound", 120)
        assert client.update_job(job_id, start=start).fields["start"]["outcome"] == "pending"
        job = cluster.api.wait_for_status(
            job_id, lambda job: job["start"]["outcome"] != "pending", "the outcome", 120
        )
        assert job["start"]["outcome"] == "repaired"
