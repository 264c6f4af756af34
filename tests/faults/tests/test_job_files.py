"""A job continues from its exported file on another cluster."""

import itertools
import subprocess
import sys
from contextlib import closing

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

from faultcheck.cluster import LocalCluster
from faultcheck.history import Recorder
from faultcheck.local_run import bootstrap_cluster
from faultcheck.models import ModelSpec, create_model, get_answer
from faultcheck.report import AUDIT_CHECKER


@pytest.fixture
def other_cluster(binary, tmp_path):
    """One replica and one worker. It has a job already, so an imported one gets another id."""
    with (
        closing(Recorder(tmp_path / "other.jsonl")) as recorder,
        closing(LocalCluster(binary, tmp_path / "other", recorder)) as cluster,
    ):
        cluster.start(1, [1])
        bootstrap_cluster(cluster)
        run_json(cluster, "solve", write_model(tmp_path, SMALL_MODEL))
        yield cluster


def move_job(source, job_id, target, path):
    assert "error" not in run_json(source, "export", job_id, "--output", str(path))
    return run_json(target, "import", str(path))


def test_count_that_is_exported_under_load_is_exact(cluster, other_cluster, tmp_path):
    spec, path = ModelSpec("count", 25, 1), tmp_path / "job.shunter"
    job_id = submit_count(cluster, tmp_path, spec)
    wait_until(lambda: get_status(cluster, job_id)["solution_count"])
    imported = move_job(cluster, job_id, other_cluster, path)
    assert imported["job_id"] == "2" and imported["solution_count"] > 0
    # The copy moves back, where it runs beside its original.
    returned = move_job(other_cluster, "2", cluster, path)
    for owner, job_id in [(other_cluster, "2"), (cluster, returned["job_id"]), (cluster, "1")]:
        status = run_json(owner, "wait", job_id)
        assert (status["status"], status["solution_count"]) == ("counted", get_answer(spec))


@pytest.mark.parametrize("family", ["blocks", "levels"])
def test_job_that_moves_at_each_stop_is_proven_and_audited(
    cluster, other_cluster, tmp_path, family
):
    spec, owners = ModelSpec(family, 50, 1), itertools.cycle([other_cluster, cluster])
    owner, model_path = cluster, write_model(tmp_path, spec)
    status = run_json(owner, "solve", model_path, "--audit", "--time-limit", "0.02")
    fields = ("status", "objective", "bound", "node_count", "open_node_count")
    while True:
        target = next(owners)
        imported = move_job(owner, status["job_id"], target, tmp_path / "job.shunter")
        assert [imported[field] for field in fields] == [status[field] for field in fields]
        owner, job_id = target, imported["job_id"]
        if status["status"] != "time_limit":
            break
        run_json(owner, "resume", job_id, "--time-limit", str(2 * status["elapsed_seconds"]))
        status = run_json(owner, "wait", job_id)
    expected = create_model(spec).to_objective(get_answer(spec))
    assert (status["status"], status["objective"]) == ("optimal", expected)
    run_json(owner, "audit", job_id, "--output", str(tmp_path / "audit.jsonl"))
    options = ["--sample", "5", "--time-limit", "0.5", "--skip-original"]
    result = subprocess.run([sys.executable, AUDIT_CHECKER, *options, tmp_path / "audit.jsonl"])
    assert result.returncode in (0, 3)


def test_damaged_file_creates_no_job_and_a_repeated_import_one(cluster, tmp_path):
    job_id = run_json(cluster, "solve", write_model(tmp_path, SMALL_MODEL))["job_id"]
    path = tmp_path / "job.shunter"
    run_json(cluster, "export", job_id, "--output", str(path))
    content = path.read_bytes()
    offsets = [0, 12, 14, 20, 50, 57, *range(60, len(content), len(content) // 8), len(content) - 1]
    flipped = [content[:at] + bytes([content[at] ^ 1]) + content[at + 1 :] for at in offsets]
    for damaged in [*flipped, *(content[:at] for at in offsets), content + b"\n"]:
        path.write_bytes(damaged)
        assert run_json(cluster, "import", str(path))["error"] == "bad_file"
    path.write_bytes(content)
    for _ in range(2):
        assert run_json(cluster, "import", str(path), "--request-id", "once")["job_id"] == "2"
    assert len(run_json(cluster, "jobs")["jobs"]) == 2


def test_periodic_export_outlasts_all_coordinators(binary, cluster, other_cluster, tmp_path):
    job_id, directory = submit_count(cluster, tmp_path, ENDLESS_MODEL), tmp_path / "exports"
    wait_until(lambda: get_status(cluster, job_id)["node_count"])
    command = [binary, "export", "--directory", directory, "--every", "1"]
    with subprocess.Popen([*command, "--cluster", cluster.cluster_file]) as exporter:
        try:
            [path] = wait_until(lambda: list(directory.glob("*.shunter")))
            node_count = get_status(cluster, job_id)["node_count"]
            # The first of two later files may have been read before that status.
            for _ in range(2):
                time = path.stat().st_mtime_ns
                wait_until(lambda time=time: path.stat().st_mtime_ns != time)
            for replica in cluster.replicas:
                replica.kill()
            assert exporter.poll() is None
        finally:
            exporter.kill()
    imported = run_json(other_cluster, "import", str(path))
    assert imported["node_count"] >= node_count
    wait_until(lambda: get_status(other_cluster, "2")["node_count"] > imported["node_count"])
