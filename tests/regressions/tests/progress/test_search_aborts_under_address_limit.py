"""docs/operations/sizing.md: a worker fits its threads and its memory to `ulimit -v` and `ulimit -d`."""

import pytest

from support.base import require_programs
from support.cluster import Cluster
from support.cpu_time import wait_within_cpu_limit
from support.rail_jobs import generate_rail_model


@pytest.mark.parametrize(
    ("limit", "thread_count"),
    [
        ("--as=700000000", 16),
        ("--as=1200000000", 16),
        ("--data=450000000", 16),
        # The address space has no room for the stacks of this many threads.
        ("--as=3000000000", 256),
    ],
)
def test_search_aborts_under_address_limit(directory, limit, thread_count):
    require_programs("prlimit")
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        worker = cluster.start_worker(thread_count=thread_count, prefix=["prlimit", limit])
        job_id = cluster.submit_job(generate_rail_model(cluster, 20000))

        def is_decided():
            job = cluster.run_command("status", job_id)
            return worker.poll() is not None or job["status"] == "failed" or (job["gap"] or 1) < 0.2

        assert wait_within_cpu_limit(is_decided, [worker], 120)
        assert worker.poll() is None and not cluster.run_command("status")["failing_workers"]
        assert cluster.run_command("status", job_id)["status"] != "failed"
