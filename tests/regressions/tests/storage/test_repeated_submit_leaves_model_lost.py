"""A job's model blob is corrupt, and `recover --force` has run. The job's `detail` advises to submit
the same model again, "which makes this job's solution readable". The repeated command does not store
the blob, so the committed solution stays unreadable.

With --control, the blob is intact.
"""

import pytest

from support.base import describe_result, require, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter, try_shunter

OPTIONS = {"plain": [], "penalties": ["--relax-rows", "power_*=100000"]}


def generate_model(directory):
    path = directory / "model.mps"
    require_success(run_shunter("generate", "rail", "--variables", 3000, "--output", path))
    return path


def corrupt_model_blob(data_directory, job):
    path = data_directory / f"blob-{job['model']['hash']}"
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


def restart_with_lost_model(cluster, arguments, is_control):
    cluster.bootstrap_cluster()
    cluster.start_worker()
    job = require_success(cluster.run_command("submit", *arguments))
    wait_until(lambda: cluster.try_command("status", 1).get("objective"), 60, "a solution")
    cluster.stop_node("worker")
    cluster.stop_node(1)
    if not is_control:
        corrupt_model_blob(cluster.get_data_directory(1), job)
    cluster.force_recovery(1)
    cluster.start_coordinator(1)
    cluster.wait_until_healthy()


@pytest.mark.parametrize("kind", OPTIONS)
def test_repeated_local_solve_leaves_model_lost(directory, is_control, kind):
    state = directory / "state"
    command = ["solve", generate_model(directory), "--threads", 1, "--data-dir", state]
    command += [*OPTIONS[kind], "--time-limit", 4, "--solution", directory / "plan.sol"]
    before = require_success(run_shunter(*command))
    require(before["objective"], "the first run has no solution")
    if not is_control:
        corrupt_model_blob(state, before)
    require_success(run_shunter("recover", "--data-dir", state, "--force"))
    # The first repetition may end as `failed`, with the advice.
    for _ in range(3):
        if (after := try_shunter(*command))["exit_code"] == 0:
            break
    assert after["exit_code"] == 0, describe_result("a solve from the stored solution", after)
    assert after["objective"] <= before["objective"]


@pytest.mark.parametrize("kind", OPTIONS)
def test_repeated_submit_leaves_model_lost(directory, is_control, kind):
    arguments = [generate_model(directory), *OPTIONS[kind], "--request-id", "week-12"]
    with Cluster(directory, replica_count=1) as cluster:
        restart_with_lost_model(cluster, arguments, is_control)
        cluster.try_command("submit", *arguments)
        result = cluster.try_command("solution", 1, "--solution", directory / "plan.sol")
        assert "error" not in result, describe_result("the solution of job 1", result)


def test_lost_model_breaks_status_and_dashboard(directory, is_control):
    arguments = [generate_model(directory), *OPTIONS["penalties"]]
    with Cluster(directory, replica_count=1) as cluster:
        restart_with_lost_model(cluster, arguments, is_control)
        paths = ["/v1/jobs/1", "/v1/dashboard?page=1"]
        assert [cluster.api.fetch_path(1, path)[0] for path in paths] == [200, 200]


def test_repeated_submit_returns_the_model_to_all_replicas(directory):
    arguments = [generate_model(directory), "--request-id", "week-12"]
    with Cluster(directory) as cluster:
        cluster.bootstrap_cluster()
        name = "blob-" + require_success(cluster.run_command("submit", *arguments))["model"]["hash"]
        paths = [cluster.get_data_directory(index) / name for index in cluster.replica_ids]
        for replica_id in cluster.replica_ids:
            cluster.stop_node(replica_id)
        for path in paths:
            path.unlink(missing_ok=True)
        cluster.force_recovery(1)
        for replica_id in cluster.replica_ids:
            cluster.start_coordinator(replica_id)
        cluster.wait_until_healthy()
        assert len(cluster.list_jobs()) == 1
        require_success(cluster.run_command("submit", *arguments))
        assert wait_until(lambda: all(path.exists() for path in paths), 60)
