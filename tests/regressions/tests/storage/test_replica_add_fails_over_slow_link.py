"""`replica add` of a running replica whose round trip is 1.1 s, within the limit of 1.4 s.

The proxy does not delay the TCP handshake; on a real link, 0.8 s is enough.
With --control, the round trip is 0.3 s.
"""

from support.base import describe_result, find_free_ports
from support.cluster import Cluster
from support.proxies import DelayProxy
from support.sockets import split_address

ROUND_TRIP_SECONDS, CONTROL_ROUND_TRIP_SECONDS = 1.1, 0.3
NEW_ID = 4
ATTEMPT_COUNT = 3


def test_replica_add_fails_over_slow_link(directory, is_control):
    with Cluster(directory, 3, command_timeout_seconds=150, request_timeout_seconds=12) as cluster:
        cluster.bootstrap_cluster()
        cluster.api.wait_for_path("/readyz")
        address, port = cluster.get_address(NEW_ID), find_free_ports(1)[0]
        cluster.listen_ports[NEW_ID] = port
        proxy = DelayProxy(split_address(address)[1], port)
        proxy.delay_seconds = (CONTROL_ROUND_TRIP_SECONDS if is_control else ROUND_TRIP_SECONDS) / 2
        cluster.start_coordinator(NEW_ID, "--advertise", cluster.get_address(NEW_ID))
        cluster.api.wait_for_path("/healthz", [NEW_ID])
        results = [
            cluster.run_command("replica", "add", "--id", NEW_ID, "--address", address)
            for _ in range(ATTEMPT_COUNT)
        ]
    assert "error" not in results[-1], describe_result(f"replica {NEW_ID} is added", results)
