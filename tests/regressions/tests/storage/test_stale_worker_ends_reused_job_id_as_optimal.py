"""`recover --force` loses job 1, and another model gets that id. A worker that was paused with the
lost job then returns.

--control restarts that worker instead of resuming it.
"""

import signal
import time

import pytest

from support.base import describe_result, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter


@pytest.fixture
def cluster(directory):
    with Cluster(
        directory, replica_count=3, command_timeout_seconds=150, request_timeout_seconds=12
    ) as cluster:
        yield cluster


def test_stale_worker_ends_reused_job_id_as_optimal(cluster, is_control):
    lost_model, new_model = cluster.directory / "lost.mps", cluster.directory / "new.mps"
    require_success(
        run_shunter(
            "generate",
            "rail",
            "--variables",
            12000,
            "--seed",
            1,
            "--output",
            lost_model,
            timeout_seconds=150,
        )
    )
    require_success(
        run_shunter(
            "generate",
            "knapsack",
            "--preset",
            "cluster",
            "--seed",
            1,
            "--output",
            new_model,
            timeout_seconds=150,
        )
    )
    # A maximization, so every valid bound is at least this objective.
    known_objective = require_success(
        run_shunter(
            *("solve", new_model, "--threads", 2, "--time-limit", 5),
            *("--data-dir", cluster.directory / "reference"),
            timeout_seconds=150,
        )
    )["objective"]

    cluster.bootstrap_cluster()
    cluster.api.wait_for_path("/readyz")
    leader_id = cluster.api.find_leader()
    forced_id = leader_id % 3 + 1
    cluster.kill_node(forced_id)
    cluster.start_worker("stale", "--name", "stale", thread_count=2)
    lost_id = require_success(cluster.run_command("submit", lost_model))["job_id"]
    wait_until(lambda: (cluster.api.get_job(leader_id, lost_id) or {}).get("bound"), 30, "a bound")
    time.sleep(3)

    cluster.processes["stale"].send_signal(signal.SIGSTOP)
    for replica_id in list(cluster.get_coordinators()):
        cluster.kill_node(replica_id)
        cluster.erase_disk(replica_id)
    require_success(
        run_shunter(
            "recover",
            "--data-dir",
            cluster.get_data_directory(forced_id),
            "--force",
            timeout_seconds=150,
        )
    )
    for replica_id in (1, 2, 3):
        cluster.start_coordinator(replica_id)
    leader_id = cluster.api.find_leader()
    job_id = require_success(cluster.run_command("submit", new_model))["job_id"]
    cluster.start_worker("new", "--name", "new")
    wait_until(
        lambda: (cluster.api.get_job(leader_id, job_id) or {}).get("objective"), 30, "a solution"
    )

    if is_control:
        cluster.kill_node("stale")
        cluster.start_worker("stale", "--name", "stale", thread_count=2)
    else:
        cluster.processes["stale"].send_signal(signal.SIGCONT)
    time.sleep(4)
    job = wait_until(lambda: cluster.api.get_job(leader_id, job_id), 10, "a status")
    # The proof for this model takes hours on 1,000 cores.
    is_kept = job["status"] == "running" and (job["bound"] or known_objective) >= known_objective
    assert is_kept, describe_result(
        f"running, with a bound of at least {known_objective}, which a known solution attains",
        f"{job['status']} with objective {job['objective']} and bound {job['bound']}",
    )
