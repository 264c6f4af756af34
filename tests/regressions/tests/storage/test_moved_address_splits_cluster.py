"""After a member address moves while the old process runs, both sides of a partition acknowledge a job with one id."""

import shutil
import socket
import time

from support.base import IS_CONTROL, describe_result, find_free_ports, require, wait_until
from support.cluster import Cluster
from support.exact_models import Model
from support.proxies import accept_connections, copy_stream, start_thread
from support.sockets import close_sockets, find_peer_name


class Network:
    """TCP proxies at the member addresses. They model name resolution for each process, and a partition."""

    def __init__(self, cluster):
        self.processes, self.ports, self.links, self.sides = cluster.processes, {}, [], None
        self.is_moved, self.client_name = False, "client_west"
        for replica_id in cluster.replica_ids:
            accept_connections(cluster.ports[replica_id], self.handle_connection, replica_id)

    def resolve_target(self, source, replica_id):
        """The old machine still resolves its own name to itself, as an entry in its hosts file does."""
        if replica_id != 2:
            return f"replica_{replica_id}"
        return "new_2" if self.is_moved and source != "old_2" else "old_2"

    def is_reachable(self, source, target):
        return self.sides is None or any(source in side and target in side for side in self.sides)

    def handle_connection(self, incoming, replica_id):
        source = find_peer_name(incoming, self.processes) or self.client_name
        target = self.resolve_target(source, replica_id)
        try:
            if not self.is_reachable(source, target):
                raise ConnectionRefusedError
            outgoing = socket.create_connection(("127.0.0.1", self.ports[target]))
        except (OSError, KeyError):
            incoming.close()
            return
        self.links.append((source, target, incoming))
        for pair in ((incoming, outgoing), (outgoing, incoming)):
            pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            start_thread(copy_stream, *pair)

    def set_partition(self, sides):
        self.sides = sides
        for source, target, connection in list(self.links):
            if not self.is_reachable(source, target):
                close_sockets(connection)


def test_moved_address_splits_cluster(directory):
    model = Model()
    model.add_binary("x", 1)
    model.add_row("cover", {"x": 1}, ">=", 1)
    path = model.write_lp(directory / "model.lp")
    with Cluster(directory, 3, command_timeout_seconds=120) as cluster:
        network = Network(cluster)

        def start_replica(name, replica_id):
            network.ports[name] = find_free_ports(1)[0]
            options = ("--listen", f"127.0.0.1:{network.ports[name]}")
            arguments = ("coordinator", "--id", replica_id, "--data-dir", directory / name)
            cluster.start_node(name, *arguments, *options)

        def submit_job(client_name):
            network.client_name = client_name
            return cluster.run_command("submit", path, "--name", client_name)

        for name, replica_id in (("replica_1", 1), ("old_2", 2), ("replica_3", 3)):
            start_replica(name, replica_id)
        wait_until(lambda: cluster.run_command("bootstrap")["exit_code"] == 0, 30, "bootstrap")
        wait_until(lambda: cluster.run_command("submit", path)["exit_code"] == 0, 30, "a leader")
        time.sleep(2)
        leader_id = int(cluster.run_command("status")["leader_id"])
        if leader_id == 2:
            cluster.kill_node("old_2")
            wait_until(lambda: cluster.run_command("jobs")["exit_code"] == 0, 30, "another leader")
            start_replica("old_2", 2)
            time.sleep(4)
            leader_id = int(cluster.run_command("status")["leader_id"])
        require(leader_id != 2, "replica 2 is the leader")
        if IS_CONTROL:
            cluster.kill_node("old_2")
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
        if not IS_CONTROL:
            cluster.kill_node("old_2")
        network.set_partition(None)
        time.sleep(3)
        jobs = wait_until(lambda: cluster.run_command("jobs").get("jobs"), 30, "the job list")
    stored = {job["name"]: job["job_id"] for job in jobs if job["name"]}
    assert acknowledged.items() <= stored.items(), describe_result(
        f"the acknowledged jobs {acknowledged}", f"the stored jobs {stored}"
    )
