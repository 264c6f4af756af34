"""One of three replicas is down, and the fsync calls of the other follower stall.

Needs strace, which delays them. --control pauses the whole process of that follower instead.
"""

import contextlib
import random
import signal
import subprocess
from pathlib import Path

import pytest

from support.base import describe_result, require, require_programs, wait_until
from support.cluster import Cluster
from support.models import SMALL_MODEL

TIME_LIMIT_SECONDS = 20
COMMAND_TIMEOUT_SECONDS = 60


def create_hard_model():
    """Returns a market split model that the search does not finish within the test."""
    rng, names = random.Random(1), [f"duty_{index}" for index in range(70)]
    lines = ["Minimize", f" cost: {' + '.join(names)}", "Subject To"]
    for row in range(8):
        values = [rng.randint(0, 99) for _ in names]
        terms = " + ".join(f"{value} {name}" for value, name in zip(values, names, strict=True))
        lines.append(f" split_{row}: {terms} = {sum(values) // 2}")
    return "\n".join([*lines, "Binaries", *(f" {name}" for name in names), "End", ""])


@contextlib.contextmanager
def stall_syncs(process):
    command = ["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fdatasync,fsync"]
    command += ["-e", "inject=fdatasync,fsync:delay_enter=600s", "-p", str(process.pid)]
    tracer = subprocess.Popen(command)

    def is_traced():
        paths = Path(f"/proc/{process.pid}/task").glob("*/status")
        return all(f"TracerPid:\t{tracer.pid}\n" in path.read_text() for path in paths)

    try:
        wait_until(is_traced, 10, "strace")
        yield
    finally:
        tracer.kill()
        tracer.wait()


@contextlib.contextmanager
def pause_process(process):
    process.send_signal(signal.SIGSTOP)
    yield
    process.send_signal(signal.SIGCONT)


@pytest.fixture
def cluster(directory):
    require_programs("strace")
    with Cluster(directory, 3, command_timeout_seconds=150, request_timeout_seconds=12) as cluster:
        cluster.bootstrap_cluster()
        cluster.api.wait_for_path("/readyz")
        yield cluster


def disable_followers(cluster, leader_id, is_control):
    cluster.kill_node(leader_id % 3 + 1)
    process = cluster.processes[(leader_id + 1) % 3 + 1]
    return pause_process(process) if is_control else stall_syncs(process)


def test_submit_ends_without_durable_majority(cluster, directory, is_control):
    model_path = directory / "model.lp"
    model_path.write_text(SMALL_MODEL)
    with disable_followers(cluster, cluster.api.find_leader(), is_control):
        try:
            actual = cluster.run_command(
                "submit", model_path, timeout_seconds=COMMAND_TIMEOUT_SECONDS
            ).get("error")
        except subprocess.TimeoutExpired:
            actual = f"no result in {COMMAND_TIMEOUT_SECONDS} s"
    expected = ("no_quorum", "outcome_unknown")
    assert actual in expected, describe_result(expected, actual)


def test_time_limit_pauses_without_durable_majority(cluster, is_control):
    leader_id = cluster.api.find_leader()
    cluster.start_worker("a", "--name", "a")
    job_id = cluster.api.submit_job(
        leader_id, "a", create_hard_model(), time_limit=TIME_LIMIT_SECONDS
    )

    def get_elapsed_seconds():
        return (cluster.api.get_job(leader_id, job_id) or {}).get("elapsed_seconds", 0)

    wait_until(lambda: get_elapsed_seconds() > 0.5, 30, "the start of the job")
    with disable_followers(cluster, leader_id, is_control):
        require(get_elapsed_seconds() < TIME_LIMIT_SECONDS / 2, "the fault began too late")
        wait_until(lambda: get_elapsed_seconds() > TIME_LIMIT_SECONDS + 1, 2 * TIME_LIMIT_SECONDS)
    cluster.api.submit_job(leader_id, "after")
    job = wait_until(lambda: cluster.api.get_job(leader_id, job_id), 30, "a status")
    assert job["status"] == "running", describe_result(
        "running, because nothing could commit",
        f"{job['status']} after {job['elapsed_seconds']:.1f} s of running time",
    )
