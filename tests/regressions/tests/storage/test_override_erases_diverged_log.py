"""An override loses nothing that an answering replica holds as committed.

Replicas 1 and 2 hold different jobs after a rollback of all disks, and their terms are random.
With --control there is no rollback, so replica 2 has both jobs.
"""

import shutil
import time

from support.base import wait_until
from support.cluster import Cluster
from support.commands import run_shunter
from support.models import SMALL_MODEL
from support.rollbacks import copy_disks

REFUSAL = "holds as committed"


def list_stored_names(cluster, replica_id):
    recovery = run_shunter("recover", "--data-dir", cluster.get_data_directory(replica_id))
    return {job["name"] for job in recovery["jobs"]}


def test_override_erases_diverged_log(directory, is_control, monkeypatch):
    with Cluster(directory) as cluster:
        model = cluster.write_file("model.lp", SMALL_MODEL)
        cluster.bootstrap_cluster()
        copy_disks(cluster, "", ".image")
        for name in ["first", "second"]:
            # This user has no commit mark that would reveal the rollback.
            monkeypatch.setenv("XDG_STATE_HOME", str(directory / name))
            for _ in range(3):
                cluster.submit_job(model, "--name", name)
            wait_until(
                lambda: all(
                    replica["lag_entry_count"] == 0
                    for replica in cluster.wait_until_healthy()["replicas"]
                ),
                30,
                "equal logs",
            )
            copy_disks(cluster, "", f".{name}")
            if not is_control:
                copy_disks(cluster, ".image", "")
        for replica_id, suffix in [(1, ".first"), (2, ".second"), (3, ".image")]:
            cluster.stop_node(replica_id)
            cluster.erase_disk(replica_id)
            path = cluster.get_data_directory(replica_id)
            shutil.copytree(path.with_suffix(suffix), path)

        cluster.force_recovery(3)
        for replica_id in [1, 2]:
            cluster.start_coordinator(replica_id)
        cluster.api.wait_for_path("/healthz", [1, 2])
        cluster.start_coordinator(3)
        wait_until(
            lambda: (
                REFUSAL in cluster.get_log_path(3).read_text()
                or all(cluster.api.fetch_path(index, "/readyz")[0] == 200 for index in [1, 2])
            ),
            60,
            "the override to refuse or to continue",
        )
        # The override must not continue without the replica that the operator examines.
        for replica_id, name in [(1, "first"), (2, "second")]:
            cluster.stop_node(replica_id)
            assert name in list_stored_names(cluster, replica_id)
            time.sleep(1)
            cluster.start_coordinator(replica_id)
            cluster.api.wait_for_path("/healthz", [replica_id])
            assert is_control or cluster.api.fetch_path(3, "/readyz")[0] == 503

        for replica_id in cluster.replica_ids:
            cluster.stop_node(replica_id)
        assert "first" in list_stored_names(cluster, 1)
        cluster.erase_disk(1)
        cluster.force_recovery(3)
        for replica_id in [2, 3]:
            cluster.start_coordinator(replica_id)
        assert "second" in [job["name"] for job in cluster.api.get_json("/v1/jobs")["jobs"]]
