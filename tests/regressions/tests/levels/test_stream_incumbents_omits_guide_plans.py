"""clients/python/README.md: the last result of `stream_incumbents` is the best solution.

A plan that wins a tie changes no objective, whether a guide or a start supplies it. After a restore,
the job has the earlier plan again. With --control, the second plan improves the first level.
"""

import shutil
import subprocess

import pytest
import shunter

from support.base import SetupError, get_binary, wait_until
from support.cluster import Cluster
from support.level_jobs import create_odd_split, read_plan, write_levels, write_plan

FIRST_PLAN = {"skip": 1, "spare": 1, "agency": 1}
#: A slow machine can exceed the 13 s for which a job stays at a stalled level.
MAX_ATTEMPT_COUNT = 10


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


def write_guided_model(directory):
    """Returns the arguments of a job with a guide. Its start is optimal only at the first level."""
    split = create_odd_split()
    groups = [[f"duty{row}_{index}" for index in range(100)] for row in range(500)]
    duties = [name for group in groups for name in group]
    rows = [f"cover{row}: {' + '.join(group)} >= 1" for row, group in enumerate(groups)]
    objectives = {"slack": split.total_slack, "cost": " + ".join(duties)}
    path = directory / "guided.lp"
    write_levels(path, objectives, split.format_rows() + rows, split.names + duties)
    start = split.point | dict.fromkeys(duties, 1)
    return path, "--start", write_plan(directory / "all_duties.sol", start)


def test_stream_ends_with_the_plan_of_a_guide(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        client, arguments = shunter.Client(cluster.config_path), write_guided_model(directory)
        for _ in range(MAX_ATTEMPT_COUNT):
            job_id = cluster.submit_job(*arguments)
            stream = client.stream_incumbents(job_id)
            first = next(stream)
            cluster.start_worker()
            wait_until(
                lambda: client.get_solution(job_id).values != first.values, 300, "a new plan"
            )
            cluster.run_command("cancel", job_id)
            cluster.stop_node("worker")
            best = client.get_solution(job_id)
            if [level["objective"] for level in best.job.levels] == [3, None]:
                assert first.job.levels[0]["objective"] == 3
                assert [result.values for result in stream] == [best.values]
                return
    raise SetupError("no job was cancelled at its first level")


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
