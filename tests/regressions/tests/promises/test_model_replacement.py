"""A job ends with the same proof if a node is killed while its searched model is replaced."""

import json

import pytest

from support.audits import assert_not_refuted
from support.base import wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter
from support.proxies import DelayProxy

#: Each message takes this long, so that the kill falls between the steps of a commit.
DELAY_SECONDS = 0.03
SUBMISSION = "origin=Some(Reformulation"
COMMIT = "is_replacement=true"


def generate_model(directory):
    """Returns a model whose hulls need `structure.enabling_sums`, and its optimum without them."""
    path = directory / "week.mps"
    options = ["--variables", 1000, "--seed", 4, "--output", path]
    require_success(run_shunter("generate", "rail", *options))
    job = run_shunter("solve", path, "--set", "structure.*=off", timeout_seconds=600)
    assert job["status"] == "optimal"
    return path, job["objective"]


@pytest.mark.parametrize("moment", ["upload", "commit", "worker"])
def test_replacement_survives_a_killed_node(directory, moment):
    path, optimum = generate_model(directory)
    with Cluster(directory) as cluster:
        cluster.listen_ports = {index: cluster.ports[index + 3] for index in cluster.replica_ids}
        for index, port in cluster.listen_ports.items():
            DelayProxy(cluster.ports[index], port).delay_seconds = DELAY_SECONDS
        cluster.bootstrap_cluster()
        names = ["first", "second"]
        for name in names:
            cluster.start_worker(name, "--isolated", thread_count=2)
        wait_until(lambda: cluster.run_command("status")["worker_count"] == 2, 60, "the workers")
        leader_id = cluster.wait_until_healthy()["leader_id"]
        job_id = cluster.submit_job(path, "--audit", "--set", "structure.enabling_sums=on")

        def find_node(candidates, text):
            logs = {name: cluster.get_log_path(name).read_text() for name in candidates}
            return next((name for name, log in logs.items() if text in log), None)

        author = wait_until(lambda: find_node(names, SUBMISSION), 120, "the submission", 0.002)
        if moment == "commit":
            wait_until(lambda: find_node([leader_id], COMMIT), 120, "the commit", 0.002)
        cluster.kill_node(author if moment == "worker" else leader_id)

        job = require_success(cluster.run_command("wait", job_id, timeout_seconds=600))
        assert (job["status"], job["objective"]) == ("optimal", pytest.approx(optimum))
        assert "structure: " in json.dumps(cluster.run_command("log", job_id))
        require_success(cluster.run_command("audit", job_id, "--output", directory / "audit.jsonl"))
    assert_not_refuted(directory / "audit.jsonl")
