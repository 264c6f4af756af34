"""`replica add` of a running replica whose round trip is 1.1 s, within the limit of 1.4 s.

The proxy does not delay the TCP handshake; on a real link, 0.8 s is enough.
With --control, the round trip is 0.3 s.
"""

from support.base import describe_result, find_free_ports
from support.delay_proxy import DelayProxy
from support.http_cluster import Cluster, split_address

ROUND_TRIP_SECONDS, CONTROL_ROUND_TRIP_SECONDS = 1.1, 0.3
NEW_ID = 4
ATTEMPT_COUNT = 3


def test_replica_add_fails_over_slow_link(directory, is_control):
    with Cluster(directory, 3, spare_count=1) as cluster:
        cluster.bootstrap_cluster()
        address, port = cluster.addresses[NEW_ID], find_free_ports(1)[0]
        cluster.listen_addresses[NEW_ID] = f"127.0.0.1:{port}"
        proxy = DelayProxy(split_address(address)[1], port)
        proxy.delay_seconds = (CONTROL_ROUND_TRIP_SECONDS if is_control else ROUND_TRIP_SECONDS) / 2
        cluster.start_replica(NEW_ID)
        cluster.wait_for_path("/healthz", [NEW_ID])
        results = [
            cluster.run_command(
                "replica", "add", "--id", NEW_ID, "--address", address, is_checked=False
            )
            for _ in range(ATTEMPT_COUNT)
        ]
    assert "error" not in results[-1], describe_result(f"replica {NEW_ID} is added", results)
