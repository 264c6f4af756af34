"""docs/operations/security.md, Roles: no replica accepts a revoked token, also after the restore of an earlier backup."""

import shutil

from support.base import require
from support.cluster import Cluster
from support.commands import require_success


def test_restore_revives_revoked_token(directory, is_control):
    backup = directory / "backup"
    with Cluster(directory, replica_count=1) as cluster:

        def create_token():
            options = ["--user", "planner", "--role", "viewer"]
            return require_success(cluster.run_command("token", "create", *options))

        def get_http_status(token):
            headers = {"Authorization": f"Bearer {token['token']}"}
            return cluster.api.send_request(1, "GET", "/v1/jobs", headers=headers)[0]

        def restart_replica(change_disk):
            cluster.stop_node(1)
            change_disk()
            cluster.start_coordinator(1)
            cluster.wait_until_healthy()

        def restore_backup():
            cluster.erase_disk(1)
            shutil.copytree(backup, cluster.get_data_directory(1))
            cluster.force_recovery(1)

        cluster.bootstrap_cluster()
        token = create_token()
        restart_replica(lambda: shutil.copytree(cluster.get_data_directory(1), backup))
        require(get_http_status(token) == 200, "a restart has ended the token")
        require_success(cluster.run_command("token", "revoke", token["token_id"]))
        if not is_control:
            restart_replica(restore_backup)
        assert (get_http_status(token), get_http_status(create_token())) == (401, 200)
