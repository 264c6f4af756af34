"""A failover while a worker solves an infeasible root LP must not lose the rows that explain the result."""

import subprocess
import time

import pytest

from support.base import ACTIVE_STATUSES, SetupError
from support.cluster import Cluster
from support.commands import require_success


@pytest.fixture
def cluster(directory):
    with Cluster(directory, command_timeout_seconds=90) as cluster:
        cluster.bootstrap_cluster()
        yield cluster


def test_failover_loses_conflict_rows(cluster, is_control):
    cluster.start_workers(1, thread_count=2)
    model = cluster.directory / "rail.mps"
    subprocess.run(
        [
            cluster.binary,
            "generate",
            "rail",
            "--variables",
            "20000",
            "--seed",
            "1",
            "--output",
            model,
        ],
        check=True,
        capture_output=True,
    )
    fix = cluster.write_file(
        "no-leases.sol", "".join(f"lease_{fleet} 0\n" for fleet in ("E42", "E64", "D22", "D33"))
    )
    leader = cluster.api.find_leader()
    job_id = require_success(cluster.run_command("submit", model, "--fix", fix))["job_id"]
    cluster.api.wait_for_status(
        job_id, lambda job: job["open_node_count"] > 0 or job["status"] != "running", "presolve"
    )
    time.sleep(0.1)
    if cluster.api.get_status(job_id)["status"] != "running":
        raise SetupError("the job ended before the fault")
    # The control kills a follower, which interrupts no worker connection.
    cluster.kill_node(leader % 3 + 1 if is_control else leader)
    status = cluster.api.wait_for_status(
        job_id, lambda job: job["status"] not in ACTIVE_STATUSES, "the end of the job", 45
    )
    if status["status"] != "infeasible":
        raise SetupError(f"status is {status['status']}; expected infeasible")
    conflict = cluster.api.get_json(f"/v1/jobs/{job_id}/conflict")
    assert conflict["is_reduced"] and status["detail"] is not None, (
        f"expected: a reduced conflict and a detail that names rows; actual: {len(conflict['rows'])} of "
        f"{status['model']['row_count']} rows, is_reduced {conflict['is_reduced']}, detail {(status['detail'] or '')[:70] or None}"
    )
