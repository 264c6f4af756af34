"""clients/python/README.md: the last result of `stream_incumbents` is the best solution.

A plan that wins a tie changes no objective, whether a guide or a start supplies it. After a restore,
the job has the earlier plan again. With --control, the second plan improves the first level.
"""

import shutil
import subprocess

import pytest
import shunter

from support.base import get_binary, wait_until
from support.cluster import Cluster
from support.level_jobs import read_plan, write_levels, write_plan

FIRST_PLAN = {"skip": 1, "spare": 1, "agency": 1}


@pytest.fixture
def cluster(directory):
    """Without a worker, job 1 stays at its first level, and only starts change its plan."""
    objectives = {"uncovered": "skip + spare", "cost": "400 own + 1900 agency"}
    names = ["own", "agency", "skip", "spare"]
    model_path = write_levels(directory / "week.lp", objectives, ["crew: own + agency = 1"], names)
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.submit_job(model_path, "--start", write_plan(directory / "first.sol", FIRST_PLAN))
        yield cluster


def add_better_plan(cluster, is_control):
    plan = {"own": 1, "skip": 1} | ({} if is_control else {"spare": 1})
    cluster.run_command("update", 1, "--start", write_plan(cluster.directory / "better.sol", plan))
    return plan


def list_nonzeros(result):
    return {name: value for name, value in result.values.items() if value}


def test_stream_incumbents_omits_guide_plans(cluster, is_control):
    stream = shunter.Client(cluster.config_path).stream_incumbents("1")
    assert list_nonzeros(next(stream)) == FIRST_PLAN
    plan = add_better_plan(cluster, is_control)
    cluster.run_command("cancel", 1)
    assert list(map(list_nonzeros, stream)) == [plan]


def test_restore_replaces_no_plan_that_won_a_tie(cluster, directory, is_control):
    data_directory, plan_path = cluster.get_data_directory(1), directory / "plan.sol"
    cluster.stop_node(1)
    shutil.copytree(data_directory, directory / "backup")
    cluster.start_coordinator(1)
    cluster.wait_until_healthy()
    plan = add_better_plan(cluster, is_control)
    stream = shunter.Client(cluster.config_path).stream_incumbents("1")
    assert list_nonzeros(next(stream)) == plan
    command = [get_binary(), "wait", 1, "--solution", plan_path, "--cluster", cluster.config_path]
    waiter = cluster.start_process("waiter", command, stdin=subprocess.DEVNULL)
    wait_until(plan_path.exists, 60, "the solution file")
    cluster.kill_node(1)
    cluster.erase_disk(1)
    shutil.copytree(directory / "backup", data_directory)
    cluster.force_recovery(1)
    cluster.start_coordinator(1)
    cluster.wait_until_healthy()
    cluster.run_command("cancel", 1)
    assert waiter.wait(120) != 0 and "restored" in cluster.get_log_path("waiter").read_text()
    assert (read_plan(plan_path), list(stream)) == (plan, [])
