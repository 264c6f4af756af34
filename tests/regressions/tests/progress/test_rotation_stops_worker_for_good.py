"""S10, O20: in a credential rotation, a worker that restarts before the coordinators exits with 2,
which the shipped systemd unit never restarts.

With --control, the coordinators restart before the worker.
"""

import re
import shutil

from support.base import SOURCE_DIRECTORY, describe_result, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter


def read_final_exit_codes():
    unit = (SOURCE_DIRECTORY / "deploy/systemd/shunter-worker.service").read_text()
    codes = " ".join(re.findall(r"(?m)^RestartPreventExitStatus=(.*)$", unit))
    return [int(code) for code in codes.split()]


def test_rotation_stops_worker_for_good(directory, is_control):
    with Cluster(directory) as cluster:

        def apply_restart_policy():
            if cluster.processes["worker"].poll() not in (None, *read_final_exit_codes()):
                cluster.start_worker()

        def count_workers():
            apply_restart_policy()
            return cluster.try_command("status").get("worker_count")

        def restart_worker():
            cluster.stop_node("worker")
            cluster.start_worker()
            wait_until(apply_restart_policy, 3)

        def restart_coordinators():
            for replica_id in cluster.replica_ids:
                cluster.stop_node(replica_id)
                cluster.start_coordinator(replica_id)
            cluster.wait_until_healthy()

        cluster.bootstrap_cluster()
        cluster.start_worker()
        wait_until(count_workers, 20, "the worker")

        # docs/operations/security.md: run `init` into a new directory, replace `credentials/`, keep
        # `cluster.toml`, and restart the nodes.
        addresses = ",".join(map(cluster.get_address, cluster.replica_ids))
        output_directory = directory / "new"
        require_success(
            run_shunter("init", "--coordinators", addresses, "--output", output_directory)
        )
        credentials = cluster.config_path.parent / "credentials"
        shutil.copytree(output_directory / "credentials", credentials, dirs_exist_ok=True)
        steps = [restart_worker, restart_coordinators]
        for restart_nodes in reversed(steps) if is_control else steps:
            restart_nodes()

        worker_count = wait_until(count_workers, 10)
        exit_code = cluster.processes["worker"].poll()
        assert worker_count, describe_result("1 worker", f"none; its exit code is {exit_code}")
