"""O23: jobs that start together fit into a coordinator that has admitted each of them.

The coordinator counts 256 MiB, and each model has 29 MB. With --control, one worker runs all jobs.
"""

import os
import random

from support.base import ACTIVE_STATUSES, require_programs, wait_until
from support.limited_cluster import LimitedCluster
from support.models import format_terms

CORES = sorted(os.sched_getaffinity(0))
JOB_COUNT = 12
NAMES = [f"x{index}" for index in range(1000)]


def test_concurrent_jobs_exceed_coordinator_memory(directory, is_control):
    require_programs("prlimit", "taskset")
    rows = "".join(
        f" {format_terms((1 + row * column % 97 for column in range(1000)), NAMES)} <= 9000\n"
        for row in range(1200)
    )
    with LimitedCluster(directory, 512) as cluster:
        # Each thread has buffers of its own.
        cluster.prefix += ["taskset", "-c", ",".join(map(str, random.sample(CORES, 2)))]
        cluster.bootstrap_cluster()
        for cost in range(1, JOB_COUNT + 1):
            text = f"Maximize\n {cost} x0\nSubject To\n{rows}Binaries\n{' '.join(NAMES)}\nEnd\n"
            cluster.submit_job(cluster.write_file("model.lp", text))
        for _ in range(1 if is_control else JOB_COUNT):
            cluster.start_new_worker("--isolated")

        def has_ended():
            jobs = cluster.try_command("jobs", timeout_seconds=2).get("jobs")
            is_idle = jobs and all(job["status"] not in ACTIVE_STATUSES for job in jobs)
            return is_idle or cluster.list_exited_replicas()

        wait_until(has_ended, 600, "the end of all jobs", 0.5)
        assert cluster.list_exited_replicas() == []
        objectives = sorted(job["objective"] for job in cluster.run_command("jobs")["jobs"])
        assert objectives == list(range(1, JOB_COUNT + 1))
