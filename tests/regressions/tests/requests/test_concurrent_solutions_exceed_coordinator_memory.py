"""O23: a coordinator verifies the solutions of concurrent jobs that it has admitted.

The coordinator counts 256 MiB, and each model has 67 MB. The cutoff excludes trivial solutions.
With --control, one worker runs the jobs in sequence.
"""

import random

from support.base import require_programs, wait_until
from support.limited_cluster import LimitedCluster
from support.models import format_terms
from support.proxies import TcpProxy, copy_stream, start_thread

JOB_COUNT = 4
NAMES = [f"x{index}" for index in range(1000)]
#: The uploads of the presolved models then overlap with the first solutions.
UPLOAD_BYTES_PER_SECOND = 8_000_000


class UplinkProxy(TcpProxy):
    bytes_per_second = None

    def relay_connection(self, client, server):
        start_thread(copy_stream, client, server, self.bytes_per_second)
        copy_stream(server, client)


def test_concurrent_solutions_exceed_coordinator_memory(directory, is_control):
    require_programs("prlimit")
    rng = random.Random(1)
    rows = "".join(
        f" {format_terms((rng.randint(1, 10**11) for _ in NAMES), NAMES)} <= {9 * 10**12}\n"
        for _ in range(2800)
    )
    with LimitedCluster(directory, 512) as cluster:
        cluster.listen_ports[1] = cluster.ports[2]
        proxy = UplinkProxy(cluster.ports[1], cluster.ports[2])
        cluster.bootstrap_cluster()
        for cost in range(1, JOB_COUNT + 1):
            objective = format_terms(range(cost, cost + len(NAMES)), NAMES)
            text = f"Maximize\n {objective}\nSubject To\n{rows}Binaries\n{' '.join(NAMES)}\nEnd\n"
            options = ["--max-threads", 1, "--cutoff", 0, "--time-limit", 25]
            cluster.submit_job(cluster.write_file("model.lp", text), *options)
        proxy.bytes_per_second = UPLOAD_BYTES_PER_SECOND
        for _ in range(1 if is_control else JOB_COUNT):
            cluster.start_new_worker("--isolated")

        def has_ended_jobs():
            if cluster.list_exited_replicas():
                return True
            statuses = {job["status"] for job in cluster.try_command("jobs").get("jobs", [])}
            return statuses and statuses.isdisjoint({"queued", "running"})

        wait_until(has_ended_jobs, 600, "the end of all jobs", 1)
        assert cluster.list_exited_replicas() == []
