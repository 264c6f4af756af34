"""docs/operations/security.md: a write in progress is refused once its token is revoked, also after a failover.

With --control, the leader keeps running.
"""

import contextlib
import json
import signal

import pytest

from support.base import find_free_ports, require, wait_until
from support.cluster import Cluster
from support.proxies import DelayProxy
from support.users import User

LEARNER_ID = 4


def get_learner_role(cluster, leader_id):
    status, reply = cluster.api.request_json(leader_id, "GET", "/v1/cluster")
    require(status == 200, reply)
    return {entry["id"]: entry["role"] for entry in reply["replicas"]}.get(LEARNER_ID)


@pytest.mark.parametrize("is_revoked", [True, False])
def test_new_leader_promotes_learner_of_revoked_token(directory, is_control, is_revoked):
    with Cluster(directory) as cluster:
        cluster.listen_ports[LEARNER_ID] = find_free_ports(1)[0]
        proxy = DelayProxy(cluster.ports[LEARNER_ID], cluster.listen_ports[LEARNER_ID])
        leader_id = cluster.bootstrap_cluster()["leader_id"]
        address = cluster.get_address(LEARNER_ID)
        cluster.start_coordinator(LEARNER_ID, "--advertise", address)
        cluster.api.wait_for_path("/healthz", [LEARNER_ID])
        user = User(cluster, "operator", "admin")
        # The learner needs many round trips to catch up.
        proxy.delay_seconds = 0.15
        headers = {"Authorization": f"Bearer {user.token}", "Content-Type": "application/json"}
        body = json.dumps({"id": LEARNER_ID, "address": address})
        with contextlib.closing(cluster.api.open_connection(leader_id)) as connection:
            connection.request("POST", "/v1/replicas", body, headers)
            wait_until(lambda: get_learner_role(cluster, leader_id), 20, "the learner", 0.01)
            cluster.send_signal(LEARNER_ID, signal.SIGSTOP)
        # This write commits the entry of the learner too.
        planner = User(cluster, "planner")
        if not is_control:
            cluster.kill_node(leader_id)
            leader_id = cluster.api.find_leader(sorted(set(cluster.replica_ids) - {leader_id}))
        require(get_learner_role(cluster, leader_id) == "learner", "replica 4 is no learner")
        path = f"/v1/tokens/{(user if is_revoked else planner).token_id}"
        status, reply = cluster.api.send_request(leader_id, "DELETE", path)
        require(status == 204, reply)
        cluster.send_signal(LEARNER_ID, signal.SIGCONT)
        wait_until(lambda: get_learner_role(cluster, leader_id) != "learner", 20, "the outcome")
        assert get_learner_role(cluster, leader_id) == (None if is_revoked else "follower")
