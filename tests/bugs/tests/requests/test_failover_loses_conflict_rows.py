"""A failover while a worker solves an infeasible root LP must not lose the rows that explain the result."""

import subprocess
import time

import pytest

from support.base import ACTIVE_STATUSES, SetupError
from support.request_cluster import Cluster


@pytest.fixture
def cluster(directory):
    with Cluster(directory) as cluster:
        cluster.start_replicas()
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
    leader = cluster.find_leader()
    job_id = cluster.require_command("submit", model, "--fix", fix)["job_id"]
    cluster.wait_for_status(
        job_id, lambda job: job["open_node_count"] > 0 or job["status"] != "running", "presolve"
    )
    time.sleep(0.1)
    if cluster.get_status(job_id)["status"] != "running":
        raise SetupError("the job ended before the fault")
    # The control kills a follower, which interrupts no worker connection.
    cluster.replicas.pop((leader + 1) % 3 if is_control else leader).kill()
    status = cluster.wait_for_status(
        job_id, lambda job: job["status"] not in ACTIVE_STATUSES, "the end of the job", 45
    )
    if status["status"] != "infeasible":
        raise SetupError(f"status is {status['status']}; expected infeasible")
    conflict = cluster.get_json(f"/v1/jobs/{job_id}/conflict")
    assert conflict["is_reduced"] and status["detail"] is not None, (
        f"expected: a reduced conflict and a detail that names rows; actual: {len(conflict['rows'])} of "
        f"{status['model']['row_count']} rows, is_reduced {conflict['is_reduced']}, detail {(status['detail'] or '')[:70] or None}"
    )
