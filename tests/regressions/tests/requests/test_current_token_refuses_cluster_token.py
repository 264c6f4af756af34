"""Replies of the API that differed from its OpenAPI document."""

from support.cluster import Cluster
from support.users import User


def test_current_token_refuses_cluster_token(directory):
    with Cluster(directory) as cluster:
        cluster.bootstrap_cluster()
        user = User(cluster, "planner", "viewer")
        headers = {"Authorization": f"Bearer {user.token}"}
        for replica_id in cluster.replica_ids:
            reply = cluster.api.request_json(replica_id, "GET", "/v1/token")
            assert reply == (200, {"user": "admin", "role": "admin"})
            _, token = cluster.api.request_json(replica_id, "GET", "/v1/token", headers=headers)
            assert (token["token_id"], token["role"]) == (user.token_id, "viewer")


def test_path_with_invalid_text_gets_an_api_error(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        for method, path in [("GET", "/v1/jobs/%ff"), ("DELETE", "/v1/tokens/%ff")]:
            status, reply = cluster.api.request_json(1, method, path)
            assert (status, reply["error"]) == (400, "bad_input")
