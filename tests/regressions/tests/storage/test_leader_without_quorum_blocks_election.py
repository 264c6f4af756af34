"""One of five replicas is down, and the leader loses its links to two others.

The three live followers are a connected majority. Each replica has its own network namespace.
--control also cuts the leader's link to the third follower.
"""

import os
import subprocess
from pathlib import Path

from support.base import describe_result, require_programs, rerun_in_network_namespace, wait_until
from support.cluster import Cluster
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
        super().__init__(
            directory, replica_count, command_timeout_seconds=150, request_timeout_seconds=12
        )

    def get_address(self, replica_id):
        return f"{get_host(replica_id)}:7400"

    def start_process(self, index, command):
        """The process waits for a line on its stdin, which follows the setup of its network."""
        command = ["unshare", "-n", "sh", "-c", 'read line && exec "$@"', "sh", *command]
        process = super().start_process(index, command, stdin=subprocess.PIPE)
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
        cluster.api.wait_for_path("/readyz")
        leader_id = cluster.api.find_leader()
        cluster.api.submit_job(leader_id, "before")
        killed_id, *majority_ids = (index for index in cluster.replica_ids if index != leader_id)
        cluster.kill_node(killed_id)
        for replica_id in majority_ids if is_control else majority_ids[1:]:
            cluster.cut_link(leader_id, replica_id)
        options, replies = {"name": "after", "request_id": "after"}, {}

        def try_submit():
            for replica_id in majority_ids:
                replies[replica_id] = cluster.api.post_job(replica_id, SMALL_MODEL, options)
            return any(status == 200 for status, _ in replies.values())

        is_acknowledged = wait_until(try_submit, TIMEOUT_SECONDS)
    assert is_acknowledged, describe_result(
        f"the connected majority {majority_ids} acknowledges a submit",
        f"no acknowledgement in {TIMEOUT_SECONDS} s; the last replies are {replies}",
    )
