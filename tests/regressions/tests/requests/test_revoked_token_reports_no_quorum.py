"""A running client whose token is revoked gets `unauthorized` from a healthy cluster."""

import pytest
import shunter

from support.base import wait_until
from support.cluster import Cluster
from support.commands import require_success
from support.models import SMALL_MODEL
from support.users import User


def test_revoked_token_reports_no_quorum(directory):
    with Cluster(directory) as cluster:
        cluster.bootstrap_cluster()
        user = User(cluster, "planner")
        job_id = user.submit_job(cluster.write_file("model.lp", SMALL_MODEL))
        client = shunter.Client(user.config_path)
        client.get_status(job_id)
        waiter = cluster.start_node("wait", "wait", job_id, config_path=user.config_path)
        wait_until(cluster.get_log_path("wait").read_text, 30, "the first status")
        require_success(cluster.run_command("token", "revoke", user.token_id))
        assert waiter.wait(60) == 2
        for call in (client.get_status, client.wait_for_job):
            with pytest.raises(shunter.ShunterError) as error:
                call(job_id)
            assert error.value.code == "unauthorized"
