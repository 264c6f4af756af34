"""Rolls the disks of a cluster back, and checks a cluster that has been shown a lost commit."""

import shutil

import shunter

from support.base import wait_until
from support.commands import require_success, run_shunter


def copy_disks(cluster, source_suffix, target_suffix):
    """Restarts all replicas, and shows no commit mark. A data directory has the suffix ""."""
    for replica_id in cluster.get_coordinators():
        cluster.stop_node(replica_id)
    for replica_id in cluster.replica_ids:
        path = cluster.get_data_directory(replica_id)
        shutil.rmtree(path.with_suffix(target_suffix), ignore_errors=True)
        shutil.copytree(path.with_suffix(source_suffix), path.with_suffix(target_suffix))
        cluster.start_coordinator(replica_id)
    cluster.api.wait_for_path("/readyz")


def list_jobs_as(client, cluster, config_path=None):
    """Returns the error code of a new "python" or "cli" client, or None."""
    if client == "cli":
        return cluster.run_command("jobs", config_path=config_path).get("error")
    try:
        shunter.Client(config_path or cluster.config_path).list_jobs()
    except shunter.ShunterError as error:
        return error.code
    return None


def restore_copy(cluster, backup):
    """Starts the only replica of `cluster` from the data directory `backup`."""
    data_directory = shutil.copytree(backup, cluster.get_data_directory(1))
    require_success(run_shunter("recover", "--data-dir", data_directory, "--restore"))
    cluster.start_coordinator(1)
    cluster.api.wait_for_path("/readyz")


def assert_paused_until_override(cluster):
    """The cluster's disks must be from before its first job."""

    def has_paused_leader():
        replies = [cluster.api.fetch_path(index, "/v1/leader") for index in cluster.replica_ids]
        return any(code == 503 and "--force" in text for code, text in replies)

    # These requests have no mark, so only the stored pause can refuse them.
    for is_restart in (False, True):
        for replica_id in cluster.replica_ids if is_restart else []:
            cluster.start_coordinator(replica_id)
        assert wait_until(has_paused_leader, 60)
        metrics = [cluster.api.fetch_path(index, "/metrics")[1] for index in cluster.replica_ids]
        assert "shunter_is_rolled_back 1" in "".join(metrics)
        for replica_id in cluster.replica_ids:
            assert cluster.api.fetch_path(replica_id, "/v1/jobs")[0] == 503
            assert wait_until(
                lambda index=replica_id: cluster.api.fetch_path(index, "/readyz")[0] == 503, 30
            )
        for replica_id in cluster.replica_ids:
            cluster.stop_node(replica_id)
    cluster.force_recovery(1)
    for replica_id in cluster.replica_ids:
        cluster.start_coordinator(replica_id)
    cluster.wait_until_healthy()
    assert cluster.list_jobs() == []
