"""After a member address moves while the old process runs, both sides of a partition acknowledge a job with one id."""

import contextlib
import os
import shutil
import socket
import struct
import threading
import time
from pathlib import Path

from support.base import IS_CONTROL, describe_result, find_free_ports, require, wait_until
from support.exact_models import Model
from support.process_cluster import Cluster, kill_process

NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, ALL_BITS = 4, 20, 1, 0xFFFFFFFF
# The offset of `idiag_inode` in the reply, after the netlink header.
INODE_OFFSET = 84


def find_peer_inode(connection):
    """Returns the inode of the other end of a loopback connection, or None if that end is closed.

    Reading /proc/net/tcp instead takes longer than the replicas' retry interval on a busy machine.
    """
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


class Network:
    """TCP proxies at the member addresses. They model name resolution for each process, and a partition."""

    def __init__(self, addresses):
        self.processes, self.ports, self.links, self.sides = {}, {}, [], None
        self.is_moved, self.client_name = False, "client_west"
        for replica_id, address in enumerate(addresses, start=1):
            listener = socket.create_server(("127.0.0.1", int(address.rpartition(":")[2])))
            threading.Thread(
                target=self.accept_connections, args=(listener, replica_id), daemon=True
            ).start()

    def identify_source(self, connection):
        sockets = {f"socket:[{find_peer_inode(connection)}]"}
        for name, process in list(self.processes.items()):
            with contextlib.suppress(OSError):
                for descriptor in Path(f"/proc/{process.pid}/fd").iterdir():
                    with contextlib.suppress(OSError):
                        if os.readlink(descriptor) in sockets:
                            return name
        return self.client_name

    def resolve_target(self, source, replica_id):
        """The old machine still resolves its own name to itself, as an entry in its hosts file does."""
        if replica_id != 2:
            return f"replica_{replica_id}"
        return "new_2" if self.is_moved and source != "old_2" else "old_2"

    def is_reachable(self, source, target):
        return self.sides is None or any(source in side and target in side for side in self.sides)

    def accept_connections(self, listener, replica_id):
        while True:
            incoming, _ = listener.accept()
            source = self.identify_source(incoming)
            target = self.resolve_target(source, replica_id)
            try:
                if not self.is_reachable(source, target):
                    raise ConnectionRefusedError
                outgoing = socket.create_connection(("127.0.0.1", self.ports[target]))
            except (OSError, KeyError):
                incoming.close()
                continue
            self.links.append((source, target, incoming))
            for pair in ((incoming, outgoing), (outgoing, incoming)):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy_bytes, args=pair, daemon=True).start()

    @staticmethod
    def copy_bytes(reader, writer):
        with contextlib.suppress(OSError):
            while data := reader.recv(65536):
                writer.sendall(data)
        for connection in (reader, writer):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def set_partition(self, sides):
        self.sides = sides
        for source, target, connection in list(self.links):
            if not self.is_reachable(source, target):
                with contextlib.suppress(OSError):
                    connection.shutdown(socket.SHUT_RDWR)


def test_k12_moved_address_splits_cluster(directory):
    model = Model()
    model.add_binary("x", 1)
    model.add_row("cover", {"x": 1}, ">=", 1)
    path = model.write_lp(directory / "model.lp")
    with Cluster(directory, 3) as cluster:
        network = Network(cluster.addresses)

        def start_replica(name, replica_id):
            network.ports[name] = find_free_ports(1)[0]
            options = ("--listen", f"127.0.0.1:{network.ports[name]}")
            network.processes[name] = cluster.start_coordinator(
                replica_id, *options, directory_name=name
            )

        def submit_job(client_name):
            network.client_name = client_name
            return cluster.run_client("submit", path, "--name", client_name)

        for name, replica_id in (("replica_1", 1), ("old_2", 2), ("replica_3", 3)):
            start_replica(name, replica_id)
        wait_until(lambda: cluster.run_client("bootstrap")["exit_code"] == 0, 30, "bootstrap")
        wait_until(lambda: cluster.run_client("submit", path)["exit_code"] == 0, 30, "a leader")
        time.sleep(2)
        leader_id = int(cluster.run_client("status")["leader_id"])
        if leader_id == 2:
            kill_process(network.processes["old_2"])
            wait_until(lambda: cluster.run_client("jobs")["exit_code"] == 0, 30, "another leader")
            start_replica("old_2", 2)
            time.sleep(4)
            leader_id = int(cluster.run_client("status")["leader_id"])
        require(leader_id != 2, "replica 2 is the leader")
        if IS_CONTROL:
            kill_process(network.processes["old_2"])
        # The new machine is a clone of the old one.
        shutil.copytree(directory / "old_2", directory / "new_2")
        network.is_moved = True
        start_replica("new_2", 2)
        time.sleep(6)
        network.set_partition(
            [
                {f"replica_{leader_id}", "old_2", "client_west"},
                {f"replica_{4 - leader_id}", "new_2", "client_east"},
            ]
        )
        time.sleep(5)
        replies = {name: submit_job(name) for name in ("client_east", "client_west")}
        acknowledged = {
            name: reply["job_id"] for name, reply in replies.items() if reply["exit_code"] == 0
        }
        kill_process(network.processes["old_2"])
        network.set_partition(None)
        time.sleep(3)
        jobs = wait_until(lambda: cluster.run_client("jobs").get("jobs"), 30, "the job list")
    stored = {job["name"]: job["job_id"] for job in jobs if job["name"]}
    assert acknowledged.items() <= stored.items(), describe_result(
        f"the acknowledged jobs {acknowledged}", f"the stored jobs {stored}"
    )
