"""R2: a firewall drops the packets to the leader's port, and lets its outgoing connections pass.

The other two replicas, the worker and the client all reach each other.
With --control, the firewall closes the port of a follower instead.
"""

import subprocess

from support.base import describe_result, require_programs, rerun_in_network_namespace, wait_until
from support.cluster import Cluster

TIMEOUT_SECONDS = 60


def close_port(port):
    chain = f"chain input {{ type filter hook input priority 0; tcp dport {port} drop; }}"
    script = f"table ip firewall {{\n{chain}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def test_leader_with_closed_port_keeps_leading(request, directory, is_control):
    require_programs("nft")
    if rerun_in_network_namespace(request):
        return
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Cluster(directory) as cluster:
        leader_id = cluster.bootstrap_cluster()["leader_id"]
        cluster.start_worker()
        cluster.solve_named_job("before", 101)
        closed_id = leader_id % 3 + 1 if is_control else leader_id
        close_port(cluster.ports[closed_id])

        def submit_job():
            result = cluster.try_command("submit", directory / "model-101.lp", "--request-id", "a")
            return result.get("error") or result["status"]

        wait_until(lambda: submit_job() == "optimal", TIMEOUT_SECONDS)
        actual = submit_job()
        open_ids = [index for index in cluster.replica_ids if index != closed_id]
        readiness = [cluster.api.fetch_path(index, "/readyz")[0] for index in open_ids]
        assert actual == "optimal", describe_result(
            "optimal", f"{actual}, while /readyz of replicas {open_ids} answers {readiness}"
        )
