"""R19: a replica refuses a log that lacks one of its committed entries, also behind a snapshot.

All disks are rolled back, and the cluster takes other jobs and a `delete`, which causes a snapshot.
Then the only disk with the lost job returns. With --control there is no `delete`.
"""

import shutil
import signal

from support.base import wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter
from support.models import SMALL_MODEL

REFUSAL = "holds as committed"


def copy_running_disk(cluster, replica_id, name):
    cluster.send_signal(replica_id, signal.SIGSTOP)
    shutil.copytree(cluster.get_data_directory(replica_id), cluster.directory / name)
    cluster.send_signal(replica_id, signal.SIGCONT)


def start_from_copy(cluster, replica_id, name):
    cluster.erase_disk(replica_id)
    shutil.copytree(cluster.directory / name, cluster.get_data_directory(replica_id))
    cluster.start_coordinator(replica_id)


def test_snapshot_hides_diverged_disk(directory, is_control, monkeypatch):
    with Cluster(directory) as cluster:
        model = cluster.write_file("model.lp", SMALL_MODEL)
        cluster.bootstrap_cluster()
        for replica_id in cluster.replica_ids:
            copy_running_disk(cluster, replica_id, f"image-{replica_id}")
        # The later entries tell replica 3 that the first is committed.
        for name in ["weekly plan", "scenario", "scenario"]:
            cluster.submit_job(model, "--name", name)
        wait_until(
            lambda: cluster.wait_until_healthy()["replicas"][2]["lag_entry_count"] == 0,
            30,
            "the entries of replica 3",
        )
        for replica_id in [3, 2, 1]:
            cluster.stop_node(replica_id)
        shutil.copytree(cluster.get_data_directory(3), directory / "recent")
        for replica_id in cluster.replica_ids:
            start_from_copy(cluster, replica_id, f"image-{replica_id}")

        # This user has no commit mark that would reveal the rollback.
        monkeypatch.setenv("XDG_STATE_HOME", str(directory / "other-user"))
        cluster.wait_until_healthy()
        job_ids = [cluster.submit_job(model, "--name", "other") for _ in range(20)]
        if not is_control:
            for command in ["cancel", "delete"]:
                require_success(cluster.run_command(command, job_ids[-1]))
            paths = [cluster.get_data_directory(index) / "snapshot-copy" for index in [1, 2]]
            wait_until(lambda: all(path.exists() for path in paths), 30, "the snapshots")
        cluster.stop_node(3)
        start_from_copy(cluster, 3, "recent")
        wait_until(
            lambda: (
                REFUSAL in cluster.get_log_path(3).read_text()
                or cluster.api.fetch_path(3, "/readyz")[0] == 200
            ),
            60,
            "replica 3 to refuse or to join",
        )
        cluster.stop_node(3)
        recovery = run_shunter("recover", "--data-dir", cluster.get_data_directory(3))
        assert "weekly plan" in [job["name"] for job in recovery["jobs"]]
