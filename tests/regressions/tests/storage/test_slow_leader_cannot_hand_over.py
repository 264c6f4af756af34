"""The round trip of the leader's own link rises to 850 ms. The other two replicas are healthy.

With --control, the round trip rises to the same value at once, which closes the open connections.
"""

import time

from support.base import describe_result, find_free_ports, wait_until
from support.cluster import Cluster
from support.models import SMALL_MODEL
from support.proxies import DelayProxy
from support.sockets import find_peer_name

ROUND_TRIP_SECONDS, RAMP_STEP_COUNT, RAMP_STEP_SECONDS = 0.85, 100, 0.1
TIMEOUT_SECONDS = 60


class ReplicaProxy(DelayProxy):
    """Delays a connection if exactly one of its ends is the slow replica."""

    def __init__(self, network, cluster, replica_id):
        self.network, self.processes, self.replica_id = network, cluster.processes, replica_id
        super().__init__(cluster.ports[replica_id], cluster.listen_ports[replica_id])

    def handle_connection(self, client):
        replica_ids = {find_peer_name(client, self.processes)} ^ {self.replica_id}

        def get_delay_seconds():
            return self.network.round_trip_seconds / 2 if self.network.slow_id in replica_ids else 0

        # The TCP handshake takes one round trip, which a loopback proxy would otherwise omit.
        time.sleep(2 * get_delay_seconds())
        super().handle_connection(client, get_delay_seconds)


class Network:
    """Proxies at the member addresses. Clients use the listen addresses, without a delay."""

    def __init__(self, cluster):
        self.slow_id, self.round_trip_seconds = 0, 0
        for replica_id in cluster.replica_ids:
            [cluster.listen_ports[replica_id]] = find_free_ports(1)
            ReplicaProxy(self, cluster, replica_id)


def test_slow_leader_cannot_hand_over(directory, is_control):
    with Cluster(directory, 3, command_timeout_seconds=150, request_timeout_seconds=12) as cluster:
        network = Network(cluster)
        cluster.bootstrap_cluster()
        cluster.api.wait_for_path("/readyz")
        network.slow_id = cluster.api.find_leader()
        cluster.api.submit_job(network.slow_id, "before")
        for step in range(1, RAMP_STEP_COUNT + 1):
            fraction = 1 if is_control else step / RAMP_STEP_COUNT
            network.round_trip_seconds = fraction * ROUND_TRIP_SECONDS
            time.sleep(RAMP_STEP_SECONDS)
        follower_id = network.slow_id % 3 + 1
        options = {"name": "after", "request_id": "after"}

        def try_submit():
            reply = cluster.api.post_job(follower_id, SMALL_MODEL, options, timeout_seconds=15)
            return reply[0] in (200, 201)

        assert wait_until(try_submit, TIMEOUT_SECONDS), describe_result(
            "a handover after 5 s, and an acknowledged submit",
            f"no acknowledgement in {TIMEOUT_SECONDS} s",
        )
