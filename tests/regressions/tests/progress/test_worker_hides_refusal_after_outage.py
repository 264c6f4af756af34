"""O19: after an outage of the coordinators, a worker never logs that they now refuse it.

With --control, the worker is paused during the outage, so its first attempts are the refused ones.
"""

import shutil
import signal
import time

from support.base import describe_result, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter


def test_worker_hides_refusal_after_outage(directory, is_control):
    with Cluster(directory) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        wait_until(lambda: cluster.try_command("status").get("worker_count"), 20, "the worker")
        if is_control:
            cluster.send_signal("worker", signal.SIGSTOP)
        for replica_id in cluster.replica_ids:
            cluster.stop_node(replica_id)
        addresses = ",".join(map(cluster.get_address, cluster.replica_ids))
        output_directory = directory / "new"
        require_success(
            run_shunter("init", "--coordinators", addresses, "--output", output_directory)
        )
        # The worker's machine misses the rotation, and keeps the previous directory.
        shutil.copy(cluster.config_path, output_directory)
        cluster.config_path = output_directory / "cluster.toml"
        time.sleep(3)
        for replica_id in cluster.replica_ids:
            cluster.start_coordinator(replica_id)
        cluster.wait_until_healthy()
        cluster.send_signal("worker", signal.SIGCONT)

        log_path = cluster.get_log_path("worker")
        has_cause = wait_until(lambda: "certificate" in log_path.read_text(), 20)
        assert has_cause, describe_result("a certificate error in the log", log_path.read_text())
