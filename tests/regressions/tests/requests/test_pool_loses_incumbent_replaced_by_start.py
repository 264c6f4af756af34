"""A better start moves the incumbent to the pool."""

import shunter

from support.cluster import Cluster


def test_pool_keeps_each_replaced_incumbent(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        client = shunter.Client(cluster.config_path)
        path = cluster.write_file(
            "model.lp", "Minimize\n x\nSubject To\n c: x >= 1\nGeneral\n x\nEnd\n"
        )
        options = {"pool_size": 10, "request_id": "week"}
        job_id = client.submit_job(path, start={"x": 9}, **options).job_id
        client.update_job(job_id, start={"x": 8})
        client.cancel_job(job_id)
        client.submit_job(path, start={"x": 7}, **options)
        client.resume_job(job_id, start={"x": 6})
        assert [objective for objective, _ in client.get_pool(job_id)] == [6, 7, 8, 9]
