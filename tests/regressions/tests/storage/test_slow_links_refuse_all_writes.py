"""With a round trip of 1 s between all replicas, no write is possible.

With --control, the round trip is 0.1 s.
"""

import time

from support.base import describe_result, find_free_ports, wait_until
from support.cluster import Cluster
from support.commands import require_success
from support.proxies import DelayProxy

ROUND_TRIP_SECONDS, CONTROL_ROUND_TRIP_SECONDS = 1.0, 0.1
SUBMIT_TIMEOUT_SECONDS = 30
MODEL = "Minimize\n obj: x\nSubject To\n c: x >= 3\nGeneral\n x\nEnd\n"


def test_slow_links_refuse_all_writes(directory, is_control):
    model_path = directory / "model.lp"
    model_path.write_text(MODEL)
    with Cluster(directory) as cluster:
        listen_ports = dict(zip(cluster.replica_ids, find_free_ports(3), strict=True))
        proxies = [DelayProxy(cluster.ports[index], port) for index, port in listen_ports.items()]
        for replica_id, port in listen_ports.items():
            cluster.start_coordinator(replica_id, "--listen", f"127.0.0.1:{port}")
        require_success(cluster.run_command("bootstrap"))
        cluster.wait_until_healthy()
        # The client bypasses the proxies.
        text = cluster.config_path.read_text()
        for replica_id, port in listen_ports.items():
            text = text.replace(cluster.get_address(replica_id), f"127.0.0.1:{port}")
        cluster.config_path = cluster.config_path.with_name("client.toml")
        cluster.config_path.write_text(text)
        round_trip_seconds = CONTROL_ROUND_TRIP_SECONDS if is_control else ROUND_TRIP_SECONDS
        for proxy in proxies:
            proxy.delay_seconds = round_trip_seconds / 2
        time.sleep(3)
        deadline, errors = time.monotonic() + SUBMIT_TIMEOUT_SECONDS, []

        def submit_model():
            timeout_seconds = deadline - time.monotonic()
            result = cluster.try_command("submit", model_path, timeout_seconds=timeout_seconds)
            errors.append(result.get("error"))
            return result["exit_code"] == 0

        assert wait_until(submit_model, SUBMIT_TIMEOUT_SECONDS), describe_result(
            f"a job within {SUBMIT_TIMEOUT_SECONDS} s", errors
        )
