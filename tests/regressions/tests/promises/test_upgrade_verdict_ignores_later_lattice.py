"""A3: a rolling upgrade withdraws an inexact lattice that a worker of 0.3.0 commits under a new leader.

SHUNTER_EARLIER_BINARY names the program of 0.3.0.
With --control, that worker presolves the job before the first replica is replaced.
"""

import os
import time

import pytest

from support.base import get_binary, require, wait_until
from support.cluster import Cluster
from support.proxies import DelayProxy

EARLIER_BINARY = os.environ.get("SHUNTER_EARLIER_BINARY")
MODEL = """Minimize
 cost: 0 a + 0.009 b + 0 c + 1000000000 shortage
Subject To
 demand: 1234567.89 a + 1234567.89 b + 1234567.89 c + shortage = 2469135.78
 any: a + b + c >= 1
Binaries
 a b c
End
"""
#: The leader judges the jobs once a second, and neither logs nor shows that.
SCAN_SECONDS = 3


class ConnectionDelayProxy(DelayProxy):
    """A connection keeps the `delay_seconds` of its start."""

    def relay_connection(self, client, server):
        delay_seconds = self.delay_seconds
        super().relay_connection(client, server, lambda: delay_seconds)


@pytest.mark.skipif(not EARLIER_BINARY, reason="needs SHUNTER_EARLIER_BINARY")
def test_upgrade_verdict_ignores_later_lattice(directory, is_control):
    with Cluster(directory, binary=EARLIER_BINARY) as cluster:
        cluster.listen_ports = {index: cluster.ports[index + 3] for index in cluster.replica_ids}
        proxies = [
            ConnectionDelayProxy(cluster.ports[index], port)
            for index, port in cluster.listen_ports.items()
        ]
        cluster.bootstrap_cluster()
        start_path = cluster.write_file("start.sol", "a 1\nb 1\nc 0\nshortage 0\n")
        job_id = cluster.submit_job(cluster.write_file("model.lp", MODEL), "--start", start_path)

        def restart_replica(replica_id, binary):
            cluster.stop_node(replica_id)
            cluster.binary = binary
            cluster.start_coordinator(replica_id)
            cluster.wait_until_healthy()

        def has_presolved_job():
            logs = [cluster.get_log_path(index).read_text() for index in cluster.replica_ids]
            return "committed the presolved model" in "".join(logs)

        def run_earlier_presolve():
            # The delay keeps the worker from ending the job before it is killed.
            for proxy in proxies:
                proxy.delay_seconds = 0.5
            cluster.binary = EARLIER_BINARY
            cluster.start_worker("earlier", "--isolated")
            wait_until(has_presolved_job, 120, "the presolve", 0.01)
            cluster.kill_node("earlier")
            for proxy in proxies:
                proxy.delay_seconds = 0
            status = cluster.run_command("status", job_id)["status"]
            require(status == "running", f"the job is {status}")

        if is_control:
            run_earlier_presolve()
        for replica_id in 1, 2:
            restart_replica(replica_id, get_binary())
        while cluster.wait_until_healthy()["leader_id"] == 3:
            restart_replica(3, EARLIER_BINARY)
        time.sleep(SCAN_SECONDS)
        if not is_control:
            run_earlier_presolve()
        restart_replica(3, get_binary())
        wait_until(
            lambda: cluster.try_command("status").get("cluster_version") == 5, 60, "version 5"
        )
        cluster.start_worker()
        assert cluster.run_command("wait", job_id)["objective"] == pytest.approx(0, abs=1e-6)
