"""`replica add` accepts a replica that is not empty, and which keeps the ledger of another history."""

import shutil
import signal
import time

from support.base import wait_until
from support.cluster import Cluster


def start_with_own_log(cluster, is_empty):
    """At the barrier, polling races with the leader. This repeats the start until polling wins."""
    data_directory, copy = cluster.get_data_directory(4), cluster.directory / "trial-disk"
    data_directory.mkdir(exist_ok=True)
    shutil.copytree(data_directory, copy)
    for remaining_count in reversed(range(1 if is_empty else 20)):
        cluster.get_log_path(4).unlink()
        cluster.start_coordinator(4, "--advertise", cluster.get_address(4))
        time.sleep(1)
        if remaining_count == 0 or "source=4" in cluster.get_log_path(4).read_text():
            return
        cluster.stop_node(4)
        cluster.erase_disk(4)
        shutil.copytree(copy, data_directory)


def list_names(cluster):
    result = cluster.try_command("jobs")
    return result.get("error") or [job["name"] for job in result["jobs"]]


def test_replica_add_with_used_disk_erases_jobs(directory, is_control):
    model = directory / "model.lp"
    model.write_text("Minimize\n obj: x\nSubject To\n c: x >= 3\nEnd\n")
    with Cluster(directory) as cluster:
        initial_config, address = cluster.config_path.read_text(), cluster.get_address(4)

        def add_replica():
            return cluster.try_command(
                "replica", "add", "--id", 4, "--address", address, timeout_seconds=15
            )

        cluster.bootstrap_cluster()
        cluster.start_coordinator(4, "--advertise", address)
        wait_until(lambda: add_replica()["exit_code"] == 0, 20, "replica 4 of the trial")
        cluster.submit_job(model, "--name", "trial")
        # The trial has a few failovers, which raise its term.
        while (status := cluster.wait_until_healthy([1, 2, 3, 4]))["term"] < 4:
            cluster.stop_node(status["leader_id"], signal.SIGKILL)
            wait_until(lambda: cluster.try_command("status")["exit_code"] == 0, 20, "a new leader")
            cluster.start_coordinator(status["leader_id"])
        for replica_id in (1, 2, 3, 4):
            cluster.stop_node(replica_id)
        for replica_id in (1, 2, 3, 4) if is_control else (1, 2, 3):
            cluster.erase_disk(replica_id)
        cluster.config_path.write_text(initial_config)
        cluster.bootstrap_cluster()
        expected = ["week-1", "week-2", "week-3"]
        for name in expected:
            cluster.submit_job(model, "--name", name)
        start_with_own_log(cluster, is_control)
        names_before = list_names(cluster)
        result = add_replica()
        # Each removal of a leader passes the leadership on, until replica 4 has it.
        while (
            result["exit_code"] == 0
            and (leader_id := cluster.try_command("status").get("leader_id", 4)) != 4
        ):
            if cluster.try_command("replica", "remove", "--id", leader_id)["exit_code"] != 0:
                break
        wait_until(lambda: cluster.try_command("jobs")["exit_code"] == 0, 15)
        actual = list_names(cluster)
        assert actual == expected, (
            f"expected {expected}; actual {names_before} before and {actual} after replica add, which gave "
            f"{result.get('error', 'success')}"
        )
