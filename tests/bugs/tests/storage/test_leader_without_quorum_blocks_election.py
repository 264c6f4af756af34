"""One of five replicas is down, and the leader loses its links to two others.

The three live followers are a connected majority. Each replica has its own network namespace.
--control also cuts the leader's link to the third follower.
"""

import os
import shutil
import ssl
import subprocess
from pathlib import Path

from support.base import describe_result, require_programs, rerun_in_network_namespace, wait_until
from support.http_cluster import Cluster
from support.models import SMALL_MODEL

TIMEOUT_SECONDS = 60


def run_ip_commands(*commands, prefix=()):
    script = "".join(f"{command}\n" for command in commands)
    subprocess.run([*prefix, "ip", "-batch", "-"], input=script, text=True, check=True)


def get_host(replica_id):
    return f"10.77.{replica_id}.2"


class RoutedCluster(Cluster):
    """The calling process, which must have a private network namespace, routes between the replicas."""

    def __init__(self, directory, replica_count):
        run_ip_commands("link set lo up")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        super().__init__(directory, replica_count)
        self.addresses = {index: f"{get_host(index)}:7400" for index in self.initial_ids}
        self.listen_addresses = dict(self.addresses)
        shutil.rmtree(self.config.parent)
        coordinators = ",".join(self.addresses.values())
        self.run_command("init", "--coordinators", coordinators, "--output", self.config.parent)
        credentials = self.config.parent / "credentials"
        self.token = (credentials / "api.token").read_text().strip()
        self.tls = ssl.create_default_context(cafile=credentials / "ca.pem")

    def spawn_process(self, name, *arguments):
        """The process waits for a line on its stdin, which follows the setup of its network."""
        index = int(name.removeprefix("replica-"))
        command = ["unshare", "-n", "sh", "-c", 'read line && exec "$@"', "sh", self.binary]
        command += [*map(str, arguments), "--cluster", str(self.config)]
        with open(self.directory / f"{name}.log", "ab") as log:
            process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log)
        path, own_namespace = f"/proc/{process.pid}/ns/net", os.readlink("/proc/self/ns/net")
        wait_until(lambda: os.readlink(path) != own_namespace, 10, "a network namespace")
        run_ip_commands(
            f"link add v{index} type veth peer name eth0 netns {process.pid}",
            f"address add 10.77.{index}.1/24 dev v{index}",
            f"link set v{index} up",
        )
        run_ip_commands(
            "link set lo up",
            f"address add {get_host(index)}/24 dev eth0",
            "link set eth0 up",
            f"route add default via 10.77.{index}.1",
            prefix=["nsenter", f"--net={path}"],
        )
        with process.stdin:
            process.stdin.write(b"\n")
        return process

    def cut_link(self, first_id, second_id):
        first, second = get_host(first_id), get_host(second_id)
        run_ip_commands(
            f"rule add from {first} to {second} blackhole",
            f"rule add from {second} to {first} blackhole",
        )


def test_leader_without_quorum_blocks_election(request, directory, is_control):
    require_programs("nsenter")
    if rerun_in_network_namespace(request):
        return
    with RoutedCluster(directory, 5) as cluster:
        cluster.bootstrap_cluster()
        leader_id = cluster.find_leader()
        cluster.submit_job(leader_id, "before")
        killed_id, *majority_ids = (index for index in cluster.initial_ids if index != leader_id)
        cluster.stop_replica(killed_id)
        for replica_id in majority_ids if is_control else majority_ids[1:]:
            cluster.cut_link(leader_id, replica_id)
        options, replies = {"name": "after", "request_id": "after"}, {}

        def try_submit():
            for replica_id in majority_ids:
                replies[replica_id] = cluster.post_job(replica_id, SMALL_MODEL, options)
            return any(status == 200 for status, _ in replies.values())

        is_acknowledged = wait_until(try_submit, TIMEOUT_SECONDS)
    assert is_acknowledged, describe_result(
        f"the connected majority {majority_ids} acknowledges a submit",
        f"no acknowledgement in {TIMEOUT_SECONDS} s; the last replies are {replies}",
    )
