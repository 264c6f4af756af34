"""The worker's loop fell behind the solutions of an unbounded model, and then never returned."""

import os

from support.cluster import Cluster
from support.progress import WorkerJob

JOB_COUNT = 40
MODEL = """Maximize
 profit: 5 x + 4 y + 3 z
Subject To
 hours: 2 y + 3 z <= 10
General
 x y z
End
"""


def test_solution_flood_blocks_worker_loop(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        # On one core, the conflict search more often runs ahead of the root.
        prefix = ["taskset", "-c", min(os.sched_getaffinity(0))]
        worker = cluster.start_worker(thread_count=2, prefix=prefix)
        model_path = cluster.write_file("model.lp", MODEL)
        for seed in range(JOB_COUNT):
            job = WorkerJob(cluster, worker, model_path, "--seed", seed)
            assert job.wait_for_status(lambda _: False, 10)["status"] == "unbounded"
