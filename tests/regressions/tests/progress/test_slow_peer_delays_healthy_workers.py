"""A new worker fetches the model from a worker with a slow uplink, although the leader is idle.

The first worker serves its peers at 40 kB/s. With --control, its rate is not limited.
"""

from support.base import describe_result, find_free_ports, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter
from support.proxies import DelayProxy

BYTES_PER_SECOND = 40_000
TIMEOUT_SECONDS = 60


def test_slow_peer_delays_healthy_workers(directory, is_control):
    def has_model(name):
        return "has the model" in (cluster.get_log_path(name)).read_text()

    model = directory / "rail.mps"
    with Cluster(directory, 1, command_timeout_seconds=150, request_timeout_seconds=12) as cluster:
        require_success(
            run_shunter(
                "generate",
                "rail",
                "--variables",
                100_000,
                "--seed",
                1,
                "--output",
                model,
                timeout_seconds=150,
            )
        )
        cluster.bootstrap_cluster()
        cluster.api.wait_for_path("/readyz")
        advertised_port, port = find_free_ports(2)
        proxy = DelayProxy(advertised_port, port)
        if not is_control:
            proxy.bytes_per_second = BYTES_PER_SECOND
        require_success(cluster.run_command("submit", model))
        addresses = ["--listen", f"127.0.0.1:{port}", "--advertise", f"127.0.0.1:{advertised_port}"]
        cluster.start_worker("slow", "--name", "slow", *addresses)
        wait_until(lambda: has_model("slow"), 120, "presolve on the first worker")
        cluster.start_worker("healthy", "--name", "healthy")
        is_loaded = wait_until(lambda: has_model("healthy"), TIMEOUT_SECONDS)
    assert is_loaded, describe_result(
        "the healthy worker gets the model within seconds", f"no model in {TIMEOUT_SECONDS} s"
    )
