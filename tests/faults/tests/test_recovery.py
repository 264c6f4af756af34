"""Promises about stored data that lie outside the random fault runs."""

import json
import math
import signal
import subprocess
import time
from functools import partial
from pathlib import Path

import pytest
from helpers import SMALL_MODEL, run_json, wait_until, write_model

from faultcheck.checks.oracles import create_file_oracle
from faultcheck.models import ModelSpec, create_model, evaluate_solution, get_answer

OPTIMUM = create_model(SMALL_MODEL).to_objective(get_answer(SMALL_MODEL))


def solve_small_model(cluster, directory):
    status = run_json(cluster, "solve", write_model(directory, SMALL_MODEL))
    assert status["objective"] == OPTIMUM
    return status["job_id"]


def test_wiped_majority_pauses_until_the_override(cluster, tmp_path):
    job_id = solve_small_model(cluster, tmp_path)
    survivor = wait_until(cluster.find_leader)
    for replica in cluster.replicas:
        replica.kill()
    for replica in cluster.replicas:
        if replica is not survivor:
            replica.empty_disk()
        replica.start()
    wait_until(lambda: all(cluster.probe(replica, "health") for replica in cluster.replicas))
    assert cluster.commands.run("bootstrap").returncode != 0
    assert run_json(cluster, "status", job_id)["error"] == "no_quorum"

    survivor.kill()
    solution_path = tmp_path / "recovered.sol"
    command = [cluster.binary, "recover", "--data-dir", survivor.data_directory]
    subprocess.run([*command, "--solution", solution_path], check=True, capture_output=True)
    assert evaluate_solution(create_model(SMALL_MODEL), solution_path.read_text()) == OPTIMUM
    subprocess.run([*command, "--force"], check=True, capture_output=True)
    survivor.start()
    assert run_json(cluster, "wait", job_id)["objective"] == OPTIMUM


def test_blob_corrupted_while_running_is_never_served(cluster, tmp_path):
    job_id = solve_small_model(cluster, tmp_path)
    leader = wait_until(cluster.find_leader)
    for path in leader.data_directory.glob("blob-*"):
        path.write_bytes(bytes(byte ^ 1 for byte in path.read_bytes()))
    solution_path = tmp_path / "best.sol"
    arguments = ["solution", job_id, "--solution", str(solution_path)]
    wait_until(lambda: cluster.commands.run(*arguments).returncode == 0)
    assert evaluate_solution(create_model(SMALL_MODEL), solution_path.read_text()) == OPTIMUM


def test_removal_that_would_lose_the_quorum_is_refused(cluster):
    leader = wait_until(cluster.find_leader)
    dead, live = (replica for replica in cluster.replicas if replica is not leader)
    dead.kill()

    def is_death_known():
        replicas = run_json(cluster, "status").get("replicas", [])
        return any(r["id"] == dead.replica_id and not r["is_healthy"] for r in replicas)

    wait_until(is_death_known)
    assert "error" in run_json(cluster, "replica", "remove", "--id", str(live.replica_id))
    assert len(run_json(cluster, "status")["replicas"]) == 3


def test_directory_of_another_replica_is_refused(cluster):
    first, second = cluster.replicas[:2]
    first.kill()
    second.kill()
    command = [
        str(second.data_directory) if argument == str(first.data_directory) else argument
        for argument in first.command
    ]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode != 0 and "replica 2" in result.stderr


def test_unknown_cluster_file_version_is_refused(cluster):
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(text.replace("format_version = 1", "format_version = 99"))
    result = cluster.commands.run("status")
    assert result.returncode == 2 and "99" in result.stdout


@pytest.mark.parametrize("stop_signal", [signal.SIGKILL, signal.SIGTERM])
def test_interrupted_local_solve_resumes_to_the_exact_count(binary, tmp_path, stop_signal):
    """Grows the model until one solve has been interrupted twice, whatever the machine's speed."""
    for item_count in range(20, 60):
        spec, directory = ModelSpec("count", item_count, 1), Path(tmp_path, str(item_count))
        command = [binary, "solve", write_model(tmp_path, spec), "--count", "--threads", "2"]
        command += ["--data-dir", directory, "--json", "--quiet"]
        interruption_count = 0
        while True:
            with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
                deadline = time.monotonic() + 1.5
                while process.poll() is None and time.monotonic() < deadline:
                    time.sleep(0.02)
                if interruption_count < 2:
                    process.send_signal(stop_signal)
                status = json.loads(process.communicate(timeout=300)[0] or "{}")
            if status.get("status") == "counted":
                break
            assert interruption_count < 2 and process.returncode in (0, -stop_signal), status
            interruption_count += 1
        assert status["solution_count"] == get_answer(spec)
        if interruption_count == 2:
            return
    pytest.fail("no model was large enough to be interrupted")


def test_killed_large_solve_keeps_a_whole_solution_file_and_a_valid_bound(
    binary, tmp_path, banded_model
):
    """Reads the file at any time during three runs, each of which is killed after it improves."""
    oracle = create_file_oracle(banded_model.path, banded_model.objective, False, [])
    solution_path, profits = tmp_path / "best.sol", [-math.inf]
    command = [binary, "solve", banded_model.path, "--threads", "2", "--json", "--quiet"]
    command += ["--data-dir", tmp_path / "state", "--solution", solution_path]

    def has_improved(value_count):
        if solution_path.exists():
            profits.append(oracle.sign * oracle.evaluate(solution_path.read_text()))
        return len(set(profits)) > value_count or profits[-1] == oracle.best_profit

    for value_count in (1, 2, 3):
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            try:
                wait_until(partial(has_improved, value_count), timeout_seconds=300)
            finally:
                process.kill()
    status = json.loads(subprocess.check_output([*command, "--time-limit", "3"]))
    profits += [oracle.sign * status["objective"], oracle.best_profit]
    assert profits == sorted(profits)
    assert status["bound"] is None or oracle.sign * status["bound"] >= oracle.best_profit
