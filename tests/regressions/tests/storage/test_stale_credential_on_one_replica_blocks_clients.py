"""R2, J14: after a replacement of the credentials, one replica has kept one old file. The
others are intact, but clients with the right credentials get `unauthorized` or `no_quorum`.

With --control, that replica has kept all its old files, which the cluster tolerates.
"""

import shutil

import shunter

from support.base import describe_result, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter


def restart_with_stale_file(cluster, file_name, is_control):
    """Returns the id of a follower that now runs with `file_name` from another `init`."""
    leader_id = cluster.bootstrap_cluster()["leader_id"]
    replica_id = min(set(cluster.replica_ids) - {leader_id})
    other, stale = cluster.directory / "other", cluster.directory / "stale"
    address = cluster.get_address(1)
    require_success(run_shunter("init", "--coordinators", address, "--output", other))
    shutil.copytree(cluster.config_path.parent, stale)
    for path in (other / "credentials").glob("*" if is_control else file_name):
        shutil.copy(path, stale / "credentials")
    cluster.stop_node(replica_id)
    process = cluster.start_coordinator(replica_id, config_path=stale / "cluster.toml")
    # A fix may refuse the start or the join, so the timeout is no error.
    wait_until(lambda: process.poll() is not None or cluster.get_healthy_status(), 5)
    return replica_id


def wait_for_election(cluster, replica_id):
    wait_until(lambda: cluster.api.fetch_path(replica_id, "/readyz")[0] == 200, 60, "a leader")


def test_stale_token_on_one_follower_refuses_clients(directory, is_control):
    with Cluster(directory) as cluster:
        restart_with_stale_file(cluster, "api.token", is_control)
        errors = [error for _ in range(50) if (error := cluster.try_command("jobs").get("error"))]
        assert not errors, describe_result("no error", f"{len(errors)} of 50 are {set(errors)}")
        for _ in range(50):
            assert shunter.Client(cluster.config_path).list_jobs() == []


def check_clients_after_elections(directory, is_control, file_name):
    with Cluster(directory, replica_count=5) as cluster:
        stale_id = restart_with_stale_file(cluster, file_name, is_control)
        intact_ids = set(cluster.replica_ids) - {stale_id}
        status = require_success(cluster.run_command("status"))
        for _ in range(20):
            leader_id = status["leader_id"]
            cluster.stop_node(leader_id)
            wait_for_election(cluster, min(intact_ids - {leader_id}))
            cluster.start_coordinator(leader_id)
            status = wait_until(lambda: cluster.get_healthy_status(intact_ids), 45)
            assert status, describe_result("an answer", cluster.try_command("status"))


def test_stale_authority_key_on_one_replica_blocks_clients(directory, is_control):
    check_clients_after_elections(directory, is_control, "ca.key")


def test_stale_token_on_the_leader_refuses_clients(directory, is_control):
    check_clients_after_elections(directory, is_control, "api.token")


def test_rolling_restart_replaces_token(directory):
    with Cluster(directory) as cluster:
        # A running replica loads a changed token, so the leader keeps the old one only in a copy.
        old_directory = shutil.copytree(cluster.config_path.parent, directory / "old")
        for replica_id in cluster.replica_ids:
            cluster.start_coordinator(replica_id, config_path=old_directory / "cluster.toml")
        require_success(cluster.run_command("bootstrap"))
        leader_id = cluster.wait_until_healthy()["leader_id"]
        (cluster.config_path.parent / "credentials/api.token").write_text("0123456789abcdef" * 4)
        for replica_id in set(cluster.replica_ids) - {leader_id}:
            cluster.stop_node(replica_id)
            cluster.start_coordinator(replica_id)
            wait_for_election(cluster, replica_id)
        status = wait_until(cluster.get_healthy_status, 45)
        assert status, describe_result("an answer", cluster.try_command("status"))
        assert status["leader_id"] != leader_id
