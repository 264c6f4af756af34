"""A client whose replies are all lost does not claim that no coordinator has a majority."""

import pytest
import shunter

from support.client_proxies import ReplyProxy
from support.cluster import Cluster
from support.models import SMALL_MODEL


def test_broken_reply_reports_lost_quorum(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        job_id = cluster.submit_job(cluster.write_file("model.lp", SMALL_MODEL))
        proxy = ReplyProxy(cluster.config_path, directory)

        def drop_replies():
            proxy.arm("close", on_reply=drop_replies)

        drop_replies()
        with pytest.raises(shunter.NoQuorumError, match="a leader with a quorum did not complete"):
            shunter.Client(proxy.cluster_file).get_status(job_id)
