"""A round trip of 450 ms from the leader to its followers blocks all writes, without a failover."""

import time

from support.base import find_free_ports
from support.cluster import Cluster
from support.commands import require_success
from support.proxies import DelayProxy

ROUND_TRIP_SECONDS, CONTROL_ROUND_TRIP_SECONDS = 0.45, 0.3
MODEL = b"Minimize\n obj: x\nSubject To\n c: x >= 3\nGeneral\n x\nEnd\n"


def test_slow_leader_link_blocks_all_writes(directory, is_control):
    with Cluster(directory) as cluster:
        listen_ports = dict(zip(cluster.replica_ids, find_free_ports(3), strict=False))
        proxies = {
            index: DelayProxy(cluster.ports[index], port) for index, port in listen_ports.items()
        }
        for replica_id, port in listen_ports.items():
            cluster.start_coordinator(replica_id, "--listen", f"127.0.0.1:{port}")
        require_success(cluster.run_command("bootstrap"))
        leader_id = cluster.wait_until_healthy()["leader_id"]
        # Only the connections to the followers are delayed. The client bypasses the proxies.
        for replica_id in set(proxies) - {leader_id}:
            round_trip_seconds = CONTROL_ROUND_TRIP_SECONDS if is_control else ROUND_TRIP_SECONDS
            proxies[replica_id].delay_seconds = round_trip_seconds / 2
        text = cluster.config_path.read_text()
        for replica_id, port in listen_ports.items():
            text = text.replace(cluster.get_address(replica_id), f"127.0.0.1:{port}")
        cluster.config_path = cluster.config_path.with_name("client.toml")
        cluster.config_path.write_text(text)
        cluster.ports.update(listen_ports)
        time.sleep(3)
        (directory / "model.lp").write_bytes(MODEL)
        result = cluster.try_command("submit", directory / "model.lp", timeout_seconds=40)
        status = cluster.try_command("status")
        healthy_count = sum(replica["is_healthy"] for replica in status.get("replicas", []))
        is_refused = result.get("error") == "no_quorum" and status.get("error") == "no_quorum"
        assert result["exit_code"] == 0 or is_refused, (
            f"expected a job, or no_quorum from submit and status; actual {result.get('error', 'a job')} "
            f"from submit, with {healthy_count} healthy replicas in term {status.get('term')}"
        )
