"""A firewall that rejects IPv6 connections for 6 s makes a starting worker exit as `unauthorized`."""

import subprocess
import time

from support.base import require_programs, rerun_in_network_namespace, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter

RULES = """table inet filter { chain input {
    type filter hook input priority 0; tcp dport 7400-7402 reject with icmpx admin-prohibited; }; }"""


def test_firewall_reject_stops_worker_for_good(directory, is_control, request):
    require_programs("nft")
    if rerun_in_network_namespace(request):
        return
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    addresses = "[::1]:7400,[::1]:7401,[::1]:7402"
    with Cluster(directory) as cluster:
        require_success(
            run_shunter("init", "--coordinators", addresses, "--output", directory / "ipv6")
        )
        cluster.config_path = directory / "ipv6/cluster.toml"
        cluster.bootstrap_cluster()
        rules = RULES.replace("icmpx admin-prohibited", "tcp reset") if is_control else RULES
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        worker = cluster.start_worker()
        time.sleep(6)
        subprocess.run(["nft", "delete", "table", "inet", "filter"], check=True)
        has_joined = wait_until(lambda: cluster.try_command("status").get("worker_count") == 1, 10)
        last_line = cluster.get_log_path("worker").read_text().splitlines()[-1]
        # The systemd unit restarts the worker after any exit code but 2.
        is_kept = bool(has_joined) or worker.poll() not in (None, 2)
        assert is_kept, (
            f"expected a worker that joins; actual exit code {worker.poll()}: {last_line}"
        )
