"""Clients that outlive a restore, or the replacement of every replica that they know."""

import shutil
import signal
import threading

import pytest
import shunter

from support.base import wait_until
from support.client_proxies import ReplyProxy
from support.cluster import Cluster
from support.commands import require_success, run_shunter


def write_model(directory, name, sense="Minimize"):
    path = directory / f"{name}.lp"
    path.write_text(
        f"{sense}\n obj: {name}\nSubject To\n c: {name} <= 500\nGeneral\n {name}\nEnd\n"
    )
    return path


def back_up_replica(cluster):
    cluster.stop_node(1)
    shutil.copytree(cluster.get_data_directory(1), cluster.directory / "backup")
    cluster.start_coordinator(1)
    cluster.wait_until_healthy()


def restore_replica(cluster, has_override):
    cluster.stop_node(1, signal.SIGKILL)
    cluster.erase_disk(1)
    shutil.copytree(cluster.directory / "backup", cluster.get_data_directory(1))
    if has_override:
        cluster.force_recovery(1)
    cluster.start_coordinator(1)
    cluster.wait_until_healthy()


@pytest.fixture
def cluster(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        yield cluster


@pytest.mark.parametrize("has_override", [True, False])
def test_python_client_refuses_the_next_owner_of_a_job_id(
    cluster, directory, monkeypatch, has_override
):
    if not has_override:
        # A commit mark would pause the cluster, so these clients keep none.
        monkeypatch.setenv("XDG_STATE_HOME", str(cluster.config_path))
        monkeypatch.setattr("shunter.commit_marks.MarkStore.save_mark", lambda *_: None)
    back_up_replica(cluster)
    client, own_model = shunter.Client(cluster.config_path), write_model(directory, "own")
    job_id = client.submit_job(own_model).job_id
    statuses = client.watch_job(job_id)
    next(statuses)
    restore_replica(cluster, has_override)
    other_client = shunter.Client(cluster.config_path)
    other_job = other_client.submit_job(write_model(directory, "other"), start={"other": 3})
    assert other_job.job_id == job_id
    for call in (
        lambda: next(statuses),
        lambda: client.get_status(job_id),
        lambda: client.get_solution(job_id),
        lambda: client.cancel_job(job_id),
        lambda: client.update_job(job_id, gap=0.5),
        lambda: client.resume_job(job_id),
        lambda: client.delete_job(job_id),
        lambda: client.submit_job(own_model, start_job=job_id, replace=True),
        lambda: client.wait_for_job(job_id),
    ):
        with pytest.raises(shunter.ShunterError) as caught:
            call()
        assert caught.value.code == "unknown_job"
    (job,) = other_client.list_jobs()
    assert (job.status, job.fields["options"]["gap"]) == ("running", 0)


def test_python_client_checks_every_job_id_of_a_call(cluster, directory):
    client, model = shunter.Client(cluster.config_path), write_model(directory, "own")
    base_id = client.submit_job(model, start={"own": 3}).job_id
    back_up_replica(cluster)
    job_id = client.submit_job(model, start={"own": 4}).job_id
    client.compare_jobs(base_id, job_id)
    restore_replica(cluster, has_override=True)
    assert shunter.Client(cluster.config_path).submit_job(model, start={"own": 1}).job_id == job_id
    for call in (
        lambda: client.compare_jobs(base_id, base_id, job_id),
        lambda: client.submit_job(model, after=job_id),
        lambda: client.submit_job(model, after=job_id, start_job=base_id),
    ):
        with pytest.raises(shunter.ShunterError, match="restore"):
            call()


def test_python_watcher_keeps_its_job_when_its_client_gets_the_id_again(cluster, directory):
    back_up_replica(cluster)
    client = shunter.Client(cluster.config_path)
    statuses = client.watch_job(client.submit_job(write_model(directory, "lost")).job_id)
    restore_replica(cluster, has_override=True)
    job_id = client.submit_job(write_model(directory, "new")).job_id
    assert client.get_status(job_id).status == "running"
    with pytest.raises(shunter.ShunterError, match="restore"):
        next(statuses)


@pytest.mark.parametrize(("sense", "values"), [("Minimize", [9, 5]), ("Maximize", [3, 5])])
def test_incumbents_improve_through_a_restore(cluster, directory, sense, values):
    client = shunter.Client(cluster.config_path)
    job_id = client.submit_job(write_model(directory, "x", sense), start={"x": values[0]}).job_id
    back_up_replica(cluster)
    client.update_job(job_id, start={"x": values[1]})
    incumbents = client.stream_incumbents(job_id)
    assert next(incumbents).job.objective == values[1]
    restore_replica(cluster, has_override=True)
    client.cancel_job(job_id)
    assert list(incumbents) == []


@pytest.mark.parametrize("is_paused", [True, False])
def test_nodes_follow_the_replacement_of_every_known_replica(cluster, directory, is_paused):
    """They see the new replica join, or are paused meanwhile and read the new cluster.toml."""
    config_path = cluster.config_path
    if not is_paused:
        config_path = shutil.copytree(config_path.parent, directory / "stale") / "cluster.toml"
    model = directory / "endless.mps"
    require_success(run_shunter("generate", "knapsack", "--preset", "hour", "--output", model))
    client, solution_path = shunter.Client(config_path), directory / "plan.sol"
    job_id = client.submit_job(model).job_id
    cluster.start_worker(config_path=config_path)
    waiter = cluster.start_node(
        "wait", "wait", job_id, "--solution", solution_path, config_path=config_path
    )
    wait_until(solution_path.exists, 60, "a solution")
    paused_names = ["worker", "wait"] if is_paused else []
    for name in paused_names:
        cluster.send_signal(name, signal.SIGSTOP)
    address = cluster.get_address(2)
    cluster.start_coordinator(2, "--advertise", address)
    require_success(cluster.run_command("replica", "add", "--id", 2, "--address", address))
    if not is_paused:
        # The worker stops after 4 unacknowledged checkpoints, so it reads messages during 6.
        for _ in range(6):
            count = client.get_status(job_id).node_count
            wait_until(lambda: client.get_status(job_id).node_count > count, 60, "a checkpoint")
    require_success(cluster.run_command("replica", "remove", "--id", 1))
    cluster.stop_node(1, signal.SIGKILL)
    for name in paused_names:
        cluster.send_signal(name, signal.SIGCONT)
    assert wait_until(lambda: cluster.try_command("status").get("worker_count") == 1, 60)
    assert client.cancel_job(job_id).status == "cancelled"
    assert waiter.wait(60) == 0


def test_cancel_that_is_retried_after_a_restore_stops_no_other_job(cluster, directory):
    back_up_replica(cluster)
    job_id = cluster.submit_job(write_model(directory, "own"))
    proxy, is_paused = ReplyProxy(cluster.config_path, directory), threading.Event()

    def pause_client():
        wait_until(lambda: "cancel" in cluster.processes, 60, "the start of the client")
        cluster.send_signal("cancel", signal.SIGSTOP)
        is_paused.set()

    def is_cancelled():
        return cluster.try_command("status", job_id).get("status") == "cancelled"

    proxy.arm("close", on_reply=pause_client, is_due=is_cancelled)
    client = cluster.start_node("cancel", "cancel", job_id, config_path=proxy.cluster_file)
    wait_until(is_paused.is_set, 60, "the lost reply")
    restore_replica(cluster, has_override=True)
    assert cluster.submit_job(write_model(directory, "other")) == job_id
    client.send_signal(signal.SIGCONT)
    exit_code = client.wait(60)
    assert not is_cancelled() and exit_code != 0
