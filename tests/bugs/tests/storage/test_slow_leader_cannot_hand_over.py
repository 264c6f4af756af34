"""The round trip of the leader's own link rises to 850 ms. The other two replicas are healthy.

With --control, the round trip rises to the same value at once, which closes the open connections.
"""

import contextlib
import os
import queue
import socket
import struct
import threading
import time
from pathlib import Path

from support.base import describe_result, find_free_ports, wait_until
from support.delay_proxy import DelayProxy
from support.http_cluster import Cluster, split_address
from support.models import SMALL_MODEL

ROUND_TRIP_SECONDS, RAMP_STEP_COUNT, RAMP_STEP_SECONDS = 0.85, 100, 0.1
TIMEOUT_SECONDS = 60
NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, ALL_BITS = 4, 20, 1, 0xFFFFFFFF
INODE_OFFSET = 84


def find_peer_inode(connection):
    """Returns the inode of the other end of a loopback connection, or None if it is closed."""
    with (
        contextlib.suppress(OSError),
        socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as netlink,
    ):
        ports = struct.pack("!HH", connection.getpeername()[1], connection.getsockname()[1])
        request = struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, ALL_BITS) + ports
        request += 2 * socket.inet_aton("127.0.0.1").ljust(16, b"\0")
        request += struct.pack("=III", 0, ALL_BITS, ALL_BITS)
        header = struct.pack("=IHHII", 16 + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0)
        netlink.send(header + request)
        reply = netlink.recv(4096)
        if struct.unpack_from("=H", reply, 4)[0] == SOCK_DIAG_BY_FAMILY:
            return struct.unpack_from("=I", reply, INODE_OFFSET)[0]
    return None


class Link(DelayProxy):
    """One connection. It is delayed if exactly one of its ends is the slow replica."""

    def __init__(self, network, source_id, target_id):
        self.network, self.replica_ids = network, {source_id} ^ {target_id}

    @property
    def delay_seconds(self):
        is_slow = self.network.slow_id in self.replica_ids
        return self.network.round_trip_seconds / 2 if is_slow else 0


class Network:
    """Proxies at the member addresses. Clients use the listen addresses, without a delay."""

    def __init__(self, cluster):
        self.cluster, self.slow_id, self.round_trip_seconds = cluster, 0, 0
        for replica_id, address in cluster.addresses.items():
            cluster.listen_addresses[replica_id] = f"127.0.0.1:{find_free_ports(1)[0]}"
            listener = socket.create_server(split_address(address))
            start_thread(self.accept_connections, listener, replica_id)

    def accept_connections(self, listener, target_id):
        while True:
            start_thread(self.forward_connection, listener.accept()[0], target_id)

    def identify_source(self, connection):
        link_target = f"socket:[{find_peer_inode(connection)}]"
        for replica_id, process in list(self.cluster.replicas.items()):
            with contextlib.suppress(OSError):
                for descriptor in Path(f"/proc/{process.pid}/fd").iterdir():
                    with contextlib.suppress(OSError):
                        if os.readlink(descriptor) == link_target:
                            return replica_id
        return None

    def forward_connection(self, incoming, target_id):
        link = Link(self, self.identify_source(incoming), target_id)
        # The TCP handshake takes one round trip, which a loopback proxy would otherwise omit.
        time.sleep(2 * link.delay_seconds)
        try:
            address = split_address(self.cluster.listen_addresses[target_id])
            outgoing = socket.create_connection(address)
        except OSError:
            incoming.close()
            return
        for source, target in ((incoming, outgoing), (outgoing, incoming)):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            chunks = queue.Queue()
            start_thread(link.receive_chunks, source, chunks)
            start_thread(link.send_chunks, target, chunks)


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def test_slow_leader_cannot_hand_over(directory, is_control):
    with Cluster(directory, 3) as cluster:
        network = Network(cluster)
        cluster.bootstrap_cluster()
        network.slow_id = cluster.find_leader()
        cluster.submit_job(network.slow_id, "before")
        for step in range(1, RAMP_STEP_COUNT + 1):
            fraction = 1 if is_control else step / RAMP_STEP_COUNT
            network.round_trip_seconds = fraction * ROUND_TRIP_SECONDS
            time.sleep(RAMP_STEP_SECONDS)
        follower_id = network.slow_id % 3 + 1
        options = {"name": "after", "request_id": "after"}

        def try_submit():
            reply = cluster.post_job(follower_id, SMALL_MODEL, options, timeout_seconds=15)
            return reply[0] in (200, 201)

        assert wait_until(try_submit, TIMEOUT_SECONDS), describe_result(
            "a handover after 5 s, and an acknowledged submit",
            f"no acknowledgement in {TIMEOUT_SECONDS} s",
        )
