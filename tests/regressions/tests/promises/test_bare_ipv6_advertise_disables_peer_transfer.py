"""`worker --advertise ::1` is read as the host `:` and the port 1, so no peer can fetch from that worker."""

import time

from support.base import find_free_ports, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter


def test_bare_ipv6_advertise_disables_peer_transfer(directory, is_control):
    model = directory / "model.mps"
    # The job has to outlast the start of the second worker.
    require_success(run_shunter("generate", "rail", "--variables", 20000, "--output", model))
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        listen = [
            "--listen",
            f"[::1]:{find_free_ports(1)[0]}",
            "--advertise",
            "[::1]" if is_control else "::1",
        ]
        first = cluster.start_worker("first", *listen)
        job_id = cluster.submit_job(model)

        def is_loaded():
            return cluster.run_command("status", job_id)["phase"] in ("root", "search", "finished")

        wait_until(lambda: first.poll() is not None or is_loaded(), 120, "the first worker")
        assert first.poll() is None
        time.sleep(1)
        cluster.start_worker("second")
        wait_until(
            lambda: len(list((directory / "cache-second").glob("*.blob"))) >= 2,
            120,
            "the transfers",
        )
        failures = [
            line
            for line in cluster.get_log_path("second").read_text().splitlines()
            if "cannot fetch" in line
        ]
        cause = failures[0].partition("error=")[2] if failures else ""
        assert not failures, (
            f"expected no failed transfer from the first worker; actual {len(failures)} {cause}"
        )
