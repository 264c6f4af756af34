"""`update` must not exit with 0 unless its change was applied, also when its first attempt is lost."""

import pytest

from support.base import ACTIVE_STATUSES, SetupError
from support.client_proxies import RequestProxy
from support.cluster import Cluster
from support.commands import require_success
from support.models import create_market_split


@pytest.fixture
def cluster(directory):
    with Cluster(directory, command_timeout_seconds=90) as cluster:
        cluster.bootstrap_cluster()
        yield cluster


def test_update_reports_success_without_effect(cluster, is_control):
    model_text, start_text = create_market_split(7, 60, seed=1)
    # The padding lets the proxy tell the update from a probe.
    start = cluster.write_file("best.sol", start_text + "\n" * RequestProxy.LARGE_REQUEST_BYTES)
    cluster.start_workers(1)
    job_id = require_success(
        cluster.run_command("submit", cluster.write_file("model.lp", model_text), "--time-limit", 3)
    )["job_id"]

    def drop_request(_forward, _disconnect):
        """The request never arrives, and the connection breaks after the old limit has ended the job."""
        if not is_control:
            cluster.api.wait_for_status(
                job_id, lambda job: job["status"] not in ACTIVE_STATUSES, "the time limit"
            )

    proxy = RequestProxy(cluster, cluster.api.find_leader(), drop_request)
    output = cluster.run_command(
        "update", job_id, "--time-limit", 3600, "--start", start, config_path=proxy.cluster_file
    )
    exit_code = output["exit_code"]
    if not proxy.has_fired:
        raise SetupError("the proxy saw no update")
    status = cluster.api.get_status(job_id)
    is_applied = status["options"]["time_limit"] == 3600
    assert exit_code != 0 or is_applied, (
        f"expected: time_limit 3600 or a nonzero exit code; actual: exit code {exit_code}, error {output.get('error')}, "
        f"time_limit {status['options']['time_limit']}, status {status['status']}, objective {status['objective']} (start: 0)"
    )
