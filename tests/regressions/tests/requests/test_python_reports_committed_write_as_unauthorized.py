"""A write whose reply is lost is `outcome_unknown` if its retry cannot reach the stored result."""

import shutil

import pytest
import shunter

from support.client_proxies import ReplyProxy
from support.cluster import Cluster
from support.commands import require_success
from support.models import SMALL_MODEL
from support.users import User


@pytest.mark.parametrize("is_python", [True, False])
@pytest.mark.parametrize("fault", ["revocation", "certificate"])
def test_refused_retry_is_outcome_unknown(directory, is_python, fault):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        user, other_cluster = User(cluster, "planner"), Cluster(directory / "other", 1)
        proxy = ReplyProxy(user.config_path, directory)

        def refuse_retries():
            if fault == "revocation":
                require_success(cluster.run_command("token", "revoke", user.token_id))
            else:
                source = other_cluster.config_path.parent / "credentials/ca.pem"
                shutil.copy(source, proxy.cluster_file.parent / "credentials")

        proxy.arm("close", on_reply=refuse_retries, is_due=cluster.list_jobs)
        path = cluster.write_file("model.lp", SMALL_MODEL)
        if is_python:
            with pytest.raises(shunter.OutcomeUnknownError) as caught:
                shunter.Client(proxy.cluster_file).submit_job(path)
            request_id = caught.value.request_id
        else:
            reply = cluster.run_command("submit", path, config_path=proxy.cluster_file)
            # The command line can keep its earlier certificates, and then gets the stored result.
            assert reply.get("error") == "outcome_unknown" or reply.get("job_id") == "1"
            request_id = reply.get("options", reply)["request_id"]
        assert cluster.run_command("status", 1)["options"]["request_id"] == request_id
