"""B4: a worker with a slow link does not keep the workers of another job from their model.

The coordinator counts 256 MiB, and the slow worker uploads a presolved model of 30 MB.
With --control, its link has no rate limit.
"""

import random

from support.base import require_programs, wait_until
from support.limited_cluster import LimitedCluster
from support.models import format_terms
from support.proxies import TcpProxy, copy_stream, start_thread

NAMES = [f"x{index}" for index in range(1000)]
#: The upload takes 75 s.
UPLOAD_BYTES_PER_SECOND = 400_000


class UplinkProxy(TcpProxy):
    #: Applies to the connections that are opened while it is set.
    bytes_per_second = None

    def relay_connection(self, client, server):
        start_thread(copy_stream, client, server, self.bytes_per_second)
        copy_stream(server, client)


def write_model(cluster, name, objective, row_count):
    rng = random.Random(1)
    rows = "".join(
        f" {format_terms((rng.randint(1, 10**11) for _ in NAMES), NAMES)} <= {9 * 10**12}\n"
        for _ in range(row_count)
    )
    text = f"Maximize\n {objective}\nSubject To\n{rows}Binaries\n{' '.join(NAMES)}\nEnd\n"
    return cluster.write_file(name, text)


def test_slow_worker_blocks_other_transfers(directory, is_control, monkeypatch):
    require_programs("prlimit")
    monkeypatch.setenv("SHUNTER_LOG", "info,shunter_worker=debug")
    with LimitedCluster(directory, 512) as cluster:
        cluster.listen_ports[1] = cluster.ports[2]
        proxy = UplinkProxy(cluster.ports[1], cluster.ports[2])
        cluster.bootstrap_cluster()
        objective = format_terms(range(1, len(NAMES) + 1), NAMES)
        cluster.submit_job(write_model(cluster, "large.lp", objective, 2400), "--max-threads", 1)
        proxy.bytes_per_second = None if is_control else UPLOAD_BYTES_PER_SECOND
        cluster.start_worker("slow", "--isolated")
        log_path = cluster.get_log_path("slow")
        wait_until(lambda: "finished the presolve" in log_path.read_text(), 300, "the presolve")
        # The upload starts while this model is written.
        model_path = write_model(cluster, "small.lp", "x0", 500)
        proxy.bytes_per_second = None
        job_id = cluster.submit_job(model_path, "--time-limit", 45)
        cluster.start_worker("fast", "--isolated")
        assert cluster.run_command("wait", job_id)["status"] == "optimal"
