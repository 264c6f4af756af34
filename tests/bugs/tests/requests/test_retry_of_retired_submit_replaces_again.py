"""A repeated submit with one request id does not apply its `--replace` a second time."""

import pytest

from support.cluster import Cluster
from support.commands import require_success
from support.faulty_worker import retire_job
from support.models import create_market_split

HARD_MODEL, _ = create_market_split(8, 70, 1)


@pytest.mark.xfail(strict=True, reason="the successor is built as a new submit")
def test_retry_of_retired_submit_replaces_again(directory, is_control):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        path = cluster.write_file("model.lp", HARD_MODEL)
        base_id = cluster.submit_job(path)
        arguments = [path, "--audit", "--start-job", base_id, "--replace", "--request-id", "replan"]
        job_id = cluster.submit_job(*arguments)
        if not is_control:
            retire_job(cluster, job_id)
        require_success(cluster.run_command("resume", base_id))
        cluster.submit_job(*arguments)
        assert cluster.run_command("status", base_id)["status"] in ("queued", "running")
