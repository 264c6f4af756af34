"""A commit mark pauses the cluster even if the rollback has lost the token of its client."""

import pytest

from support.cluster import Cluster
from support.models import SMALL_MODEL
from support.rollbacks import copy_disks, list_jobs_as
from support.users import User


def lose_token(cluster):
    """Returns a user whose token and job were committed and rolled back, and that job's mark."""
    cluster.bootstrap_cluster()
    copy_disks(cluster, "", ".copy")
    user = User(cluster, "planner")
    user.submit_job(cluster.write_file("model.lp", SMALL_MODEL))
    connection = cluster.api.open_connection(1)
    headers = {"Authorization": f"Bearer {user.token}"}
    connection.request("GET", "/v1/jobs", headers=headers)
    headers["Shunter-Commit-Mark"] = connection.getresponse().headers["Shunter-Commit-Mark"]
    connection.close()
    copy_disks(cluster, ".copy", "")
    return user, headers


@pytest.mark.parametrize("client", ["cli", "python", "http"])
def test_lost_token_hides_rollback(directory, client):
    with Cluster(directory) as cluster:
        user, headers = lose_token(cluster)
        follower_id = min({1, 2, 3} - {cluster.api.find_leader()})
        if client == "http":
            assert cluster.api.send_request(follower_id, "GET", "/v1/jobs", None, headers)[0] == 503
        else:
            assert list_jobs_as(client, cluster, user.config_path) == "no_quorum"
        assert "rolled back" in cluster.api.fetch_path(follower_id, "/v1/jobs")[1]


def test_mark_without_any_current_credential_is_ignored(directory):
    with Cluster(directory, replica_count=1) as cluster:
        _, headers = lose_token(cluster)
        cluster.write_file("config/credentials/api.token", "replaced")
        cluster.api.wait_for_path("/v1/jobs")
        assert cluster.api.send_request(1, "GET", "/v1/jobs", None, headers)[0] == 401
        assert cluster.api.fetch_path(1, "/v1/jobs")[0] == 200
