"""A membership change that is in progress when its token is revoked does not take effect."""

import contextlib
import json
import signal

import pytest

from support.base import find_free_ports, require, wait_until
from support.cluster import Cluster
from support.commands import require_success
from support.proxies import DelayProxy
from support.users import User


def list_roles(cluster):
    return {entry["id"]: entry["role"] for entry in cluster.api.get_json("/v1/cluster")["replicas"]}


def start_second_replica(cluster):
    """Returns an admin, and the body of the request that adds the replica."""
    cluster.bootstrap_cluster()
    cluster.start_coordinator(2, "--advertise", cluster.get_address(2))
    cluster.api.wait_for_path("/healthz", [2])
    return User(cluster, "operator", "admin"), {"id": 2, "address": cluster.get_address(2)}


def test_revoked_token_completes_replica_add(directory):
    with Cluster(directory, replica_count=1) as cluster:
        user, body = start_second_replica(cluster)
        with cluster.api.start_post(1, "/v1/replicas", body, user.token) as send_body:
            require_success(cluster.run_command("token", "revoke", user.token_id))
            assert send_body() == 401
        assert list_roles(cluster) == {1: "leader"}


@pytest.mark.parametrize("is_connected", [True, False])
def test_revoked_token_promotes_learner(directory, is_connected):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.listen_ports[2] = find_free_ports(1)[0]
        proxy = DelayProxy(cluster.ports[2], cluster.listen_ports[2])
        user, body = start_second_replica(cluster)
        # The learner needs many round trips to catch up.
        proxy.delay_seconds = 0.15
        headers = {"Authorization": f"Bearer {user.token}", "Content-Type": "application/json"}
        with contextlib.closing(cluster.api.open_connection(1)) as connection:
            connection.request("POST", "/v1/replicas", json.dumps(body), headers)
            wait_until(lambda: 2 in list_roles(cluster), 60, "the learner", 0.01)
            cluster.send_signal(2, signal.SIGSTOP)
            require(list_roles(cluster)[2] == "learner", "replica 2 is a voter already")
            if not is_connected:
                connection.close()
            status, reply = cluster.api.send_request(1, "DELETE", f"/v1/tokens/{user.token_id}")
            require(status == 204, reply)
            cluster.send_signal(2, signal.SIGCONT)
            wait_until(lambda: list_roles(cluster).get(2) != "learner", 60, "the outcome")
            assert list_roles(cluster) == {1: "leader"}
            assert not is_connected or connection.getresponse().status == 504
