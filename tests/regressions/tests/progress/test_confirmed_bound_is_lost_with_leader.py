"""docs/internals/confirmed-bounds.md: a worker submits its certificate again if the leader loses the proposal.

The followers are paused while the only worker delivers its proof. With --control, one follower is.
"""

import signal
import time

from support.base import wait_until
from support.cluster import Cluster
from support.cpu_time import wait_within_cpu_limit
from support.triple_covers import OPTIMUM, write_triple_covers

JOB_COUNT, PAUSE_SECONDS = 2, 4


def test_confirmed_bound_is_lost_with_leader(directory, is_control):
    model_path = write_triple_covers(directory / "model.lp")
    with Cluster(directory) as cluster:
        cluster.bootstrap_cluster()
        worker, log_path = cluster.start_worker(thread_count=2), cluster.get_log_path("worker")
        for seed in range(JOB_COUNT):
            leader_id = cluster.wait_until_healthy()["leader_id"]
            follower_ids = [index for index in cluster.replica_ids if index != leader_id]
            job_id = cluster.submit_job(model_path, "--seed", seed)
            line = f"has the model job={job_id}"
            wait_until(lambda line=line: line in log_path.read_text(), 60, "the model", 0.01)
            # The conflict-driven search of a small model starts after 1 s.
            time.sleep(0.4)
            for signal_number, seconds in (signal.SIGSTOP, PAUSE_SECONDS), (signal.SIGCONT, 0):
                for replica_id in follower_ids[: 1 if is_control else 2]:
                    cluster.send_signal(replica_id, signal_number)
                time.sleep(seconds)

            def is_solved(job_id=job_id):
                job = cluster.try_command("status", job_id)
                return (job.get("status"), job.get("objective")) == ("optimal", OPTIMUM)

            assert wait_within_cpu_limit(is_solved, [worker], 60)
