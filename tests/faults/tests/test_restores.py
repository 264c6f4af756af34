"""Workers and clients that never restart, while the replicas return to an earlier state.

| Procedure | Disks | History |
|---|---|---|
| `restore` | One earlier disk with the override, and the others empty | A descendant |
| `rollback` | All earlier disks, which pause until an override | The same, then a descendant |
| `bootstrap` | All empty, with a second bootstrap | An unrelated one |
"""

import shutil
import subprocess
from contextlib import contextmanager

import pytest
from helpers import (
    ENDLESS_MODEL,
    SMALL_MODEL,
    get_status,
    run_json,
    submit_count,
    wait_until,
    write_model,
)

from faultcheck.cluster import Node
from faultcheck.disk_faults import get_backup_directory
from faultcheck.history import Recorder
from faultcheck.local_run import bootstrap_cluster
from faultcheck.models import create_model, evaluate_solution, get_answer

OPTIMUM = create_model(SMALL_MODEL).to_objective(get_answer(SMALL_MODEL))


@contextmanager
def keep_replicas_stopped(cluster):
    for replica in cluster.replicas:
        replica.kill()
    yield
    for replica in cluster.replicas:
        replica.start()


def back_up_replicas(cluster):
    with keep_replicas_stopped(cluster):
        for replica in cluster.replicas:
            shutil.copytree(replica.data_directory, get_backup_directory(replica))
    wait_until(cluster.find_leader)


def restore_replicas(cluster, procedure, source=None):
    """`source` is the replica whose backup a `restore` uses."""
    source = source or cluster.replicas[0]
    command = [cluster.binary, "recover", "--data-dir", source.data_directory, "--force"]
    with keep_replicas_stopped(cluster):
        for replica in cluster.replicas:
            replica.empty_disk()
            if procedure == "rollback" or (procedure == "restore" and replica is source):
                shutil.copytree(get_backup_directory(replica), replica.data_directory)
        if procedure == "restore":
            subprocess.run(command, check=True, capture_output=True)
    if procedure == "rollback":
        status_command = [cluster.binary, "status", "--cluster", cluster.cluster_file]
        wait_until(
            lambda: b"rolled back" in subprocess.run(status_command, capture_output=True).stderr
        )
        assert not cluster.find_leader()
        with keep_replicas_stopped(cluster):
            subprocess.run(command, check=True, capture_output=True)
    if procedure == "bootstrap":
        bootstrap_cluster(cluster)
    wait_until(cluster.find_leader)


def wait_for_checkpoints(cluster, job_id, checkpoint_count):
    for _ in range(checkpoint_count):
        node_count = get_status(cluster, job_id)["node_count"]
        wait_until(lambda count=node_count: get_status(cluster, job_id)["node_count"] > count)


def assert_never_restarted(cluster, process_id):
    (worker,) = cluster.workers
    assert worker.process.pid == process_id and not worker.has_exited()


@pytest.mark.parametrize("procedure", ["restore", "rollback"])
def test_worker_continues_a_job_that_lost_its_checkpoints(cluster, tmp_path, procedure):
    process_id = cluster.workers[0].process.pid
    job_id = submit_count(cluster, tmp_path, ENDLESS_MODEL)
    wait_for_checkpoints(cluster, job_id, 2)
    leader = wait_until(cluster.find_leader)
    back_up_replicas(cluster)
    wait_for_checkpoints(cluster, job_id, 4)
    restore_replicas(cluster, procedure, leader)
    wait_for_checkpoints(cluster, job_id, 2)
    assert get_status(cluster, job_id)["solution_count"] <= get_answer(ENDLESS_MODEL)
    assert_never_restarted(cluster, process_id)


def test_worker_keeps_its_state_through_a_restart_of_all_replicas(cluster, tmp_path):
    job_id = submit_count(cluster, tmp_path, ENDLESS_MODEL)
    wait_for_checkpoints(cluster, job_id, 2)
    back_up_replicas(cluster)
    wait_for_checkpoints(cluster, job_id, 4)
    log = cluster.workers[0].log_path.read_text()
    assert log.count("joined the leader") >= 2 and log.count("has the model") == 1


@pytest.mark.parametrize("procedure", ["restore", "rollback", "bootstrap"])
def test_worker_and_client_of_a_lost_job_leave_the_next_owner_of_its_id_alone(
    cluster, tmp_path, banded_model, procedure
):
    (worker,), solution_path = cluster.workers, tmp_path / "lost.sol"
    process_id = worker.process.pid
    back_up_replicas(cluster)
    client = Node("client", tmp_path, Recorder(tmp_path / "client.jsonl"))
    client.command = [cluster.binary, "solve", banded_model.path, "--solution", solution_path]
    client.command += ["--cluster", cluster.cluster_file, "--json", "--quiet"]
    client.start()
    try:
        wait_until(lambda: solution_path.exists() and get_status(cluster, "1")["bound"])
        with client.pause():
            with worker.pause():
                restore_replicas(cluster, procedure)
                job = run_json(cluster, "submit", write_model(tmp_path, SMALL_MODEL))
                assert job["job_id"] == "1"
            own_path = tmp_path / "own.sol"
            job = run_json(cluster, "wait", "1", "--solution", str(own_path))
        assert (job["status"], job["objective"], job["bound"]) == ("optimal", OPTIMUM, OPTIMUM)
        assert evaluate_solution(create_model(SMALL_MODEL), own_path.read_text()) == OPTIMUM
        assert client.process.wait(60) != 0
    finally:
        client.kill(may_have_exited=True)
    wait_until(lambda: client.log_path.exists() and "unknown_job" in client.log_path.read_text())
    assert solution_path.read_text() != own_path.read_text()
    assert_never_restarted(cluster, process_id)
