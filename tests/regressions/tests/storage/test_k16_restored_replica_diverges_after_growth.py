"""R19, R21: disks that return to an earlier state give other entries the log ids of the lost ones.

A disk with the lost entries then joins them as healthy, and keeps other jobs under the same ids.
With --control, no disk is rolled back.
"""

import shutil
import signal

import pytest

from support.base import wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter

REFUSALS = ["holds as committed", "lacks the committed entry"]


def submit_as_new_user(cluster, monkeypatch, name):
    """No commit mark reveals the rollback."""
    monkeypatch.setenv("XDG_STATE_HOME", str(cluster.directory / f"state-{name}"))
    model = cluster.write_file("model.lp", "Minimize\n obj: x\nSubject To\n c: x >= 1\nEnd\n")
    cluster.submit_job(model, "--name", name)


def stop_replicas(cluster):
    """Stops them together, so that no handover adds an entry."""
    for replica_id in cluster.get_coordinators():
        cluster.send_signal(replica_id, signal.SIGSTOP)
    for replica_id in cluster.get_coordinators():
        cluster.kill_node(replica_id)


def start_replicas(cluster, replica_ids):
    for replica_id in replica_ids:
        cluster.start_coordinator(replica_id)


def save_disk(cluster, replica_id, name):
    shutil.copytree(cluster.get_data_directory(replica_id), cluster.directory / name)


def restore_disk(cluster, replica_id, name):
    cluster.erase_disk(replica_id)
    shutil.copytree(cluster.directory / name, cluster.get_data_directory(replica_id))


def assert_refusal_or_equal_jobs(cluster, replica_ids):
    def is_any_refused():
        logs = "".join(cluster.get_log_path(index).read_text() for index in replica_ids)
        return any(refusal in logs for refusal in REFUSALS)

    def have_all_joined():
        leader_count = sum(cluster.api.fetch_path(i, "/v1/leader")[0] == 204 for i in replica_ids)
        is_ready = all(cluster.api.fetch_path(i, "/readyz")[0] == 200 for i in replica_ids)
        # A replica that still leads alone is ready too, as are the others just after their pause.
        return leader_count == 1 and is_ready and cluster.get_healthy_status(replica_ids)

    is_settled = wait_until(lambda: is_any_refused() or have_all_joined(), 60)
    assert is_settled, "a replica has neither joined nor been refused"
    stop_replicas(cluster)
    disks = [cluster.get_data_directory(replica_id) for replica_id in replica_ids]
    names = [run_shunter("recover", "--data-dir", disk)["jobs"][0]["name"] for disk in disks]
    assert is_any_refused() or len(set(names)) == 1, names


def test_recent_disk_joins_rolled_back_cluster(directory, is_control, monkeypatch):
    with Cluster(directory) as cluster:
        cluster.bootstrap_cluster()
        stop_replicas(cluster)
        for replica_id in cluster.replica_ids:
            save_disk(cluster, replica_id, f"image-{replica_id}")
        start_replicas(cluster, cluster.replica_ids)
        cluster.wait_until_healthy()
        # The second entry tells replica 3 that the first is committed.
        for name in ["lost", "lost too"]:
            submit_as_new_user(cluster, monkeypatch, name)
        cluster.stop_node(3)
        stop_replicas(cluster)
        save_disk(cluster, 3, "recent")
        for replica_id in [] if is_control else cluster.replica_ids:
            restore_disk(cluster, replica_id, f"image-{replica_id}")
        start_replicas(cluster, cluster.replica_ids)
        for name in ["other", "other too", "last"]:
            submit_as_new_user(cluster, monkeypatch, name)
        cluster.wait_until_healthy()
        cluster.stop_node(3)
        restore_disk(cluster, 3, "recent")
        cluster.start_coordinator(3)
        assert_refusal_or_equal_jobs(cluster, cluster.replica_ids)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_k16_restored_replica_diverges_after_growth(
    directory, is_control, monkeypatch, is_restarted
):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.stop_node(1)
        save_disk(cluster, 1, "image")
        old_config = shutil.copytree(cluster.config_path.parent, directory / "old") / "cluster.toml"
        cluster.start_coordinator(1)
        submit_as_new_user(cluster, monkeypatch, "weekly plan")
        for replica_id in [2, 3]:
            cluster.add_replica(replica_id)
        cluster.stop_node(1)
        cluster.wait_until_healthy([2, 3])
        if not is_control:
            restore_disk(cluster, 1, "image")
            for replica_id in [2, 3]:
                cluster.send_signal(replica_id, signal.SIGSTOP)
            cluster.start_coordinator(1, config_path=old_config)
            with monkeypatch.context() as patch:
                patch.setattr(cluster, "config_path", old_config)
                submit_as_new_user(cluster, monkeypatch, "scenario")
            if is_restarted:
                cluster.stop_node(1)
            for replica_id in [2, 3]:
                cluster.send_signal(replica_id, signal.SIGCONT)
        if 1 not in cluster.processes:
            cluster.start_coordinator(1)
        try:
            assert_refusal_or_equal_jobs(cluster, [1, 2, 3])
        finally:
            stop_replicas(cluster)
            for replica_id in [2, 3]:
                disk = cluster.get_data_directory(replica_id)
                recovery = require_success(run_shunter("recover", "--data-dir", disk))
                assert [job["name"] for job in recovery["jobs"]] == ["weekly plan"]
