"""The quick fixed subset of the fault runs. Together they inject every replica fault."""

import json
import os
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from pathlib import Path

import pytest
from helpers import run_json, write_model

from faultcheck.churn_run import record_churn_run
from faultcheck.local_run import RunOptions, record_local_run
from faultcheck.models import ModelSpec, get_answer
from faultcheck.replica_faults import REPLICA_FAULT_WEIGHTS
from faultcheck.report import check_run
from faultcheck.soak import run_soak

SCRIPT_PATH = Path(__file__).parents[1] / "check_faults.py"
#: -S hides the installed packages.
BARE_SCRIPT = [sys.executable, "-S", SCRIPT_PATH]
SCHEDULES = {
    "crashes": (3, "kill_minority pause_minority terminate_minority kill_all override_barrier"),
    "partitions": (
        3,
        "isolate_minority cut_one_way cut_one_link drop_connections delay_links lose_quorum",
    ),
    "disks": (5, "take_snapshot damage_minority tempt_stale_majority fill_disk"),
    "membership": (3, "replace_replica clone_replica grow_cluster overlap_faults"),
}


def test_schedules_cover_every_fault():
    names = {name for _, schedule in SCHEDULES.values() for name in schedule.split()}
    assert names == set(REPLICA_FAULT_WEIGHTS)


@pytest.fixture(scope="module")
def runs(binary, tmp_path_factory):
    """Starts all schedules, as many at a time as there are cores for."""
    with ProcessPoolExecutor(max(1, len(os.sched_getaffinity(0)) // 6)) as executor:
        runs = {}
        for seed, (name, (replica_count, schedule)) in enumerate(SCHEDULES.items(), start=1):
            directory = tmp_path_factory.mktemp(name) / "run"
            options = RunOptions(binary, seed, directory, replica_count, job_search_seconds=1.0)
            options = replace(options, fault_names=tuple(schedule.split()))
            runs[name] = directory, executor.submit(record_local_run, options)
        yield runs


@pytest.mark.parametrize("name", SCHEDULES)
def test_promises_hold(runs, name):
    directory, future = runs[name]
    future.result()
    report = check_run(directory, audit_sample_size=1)
    assert not report.violations, f"{directory}: {report.format_violations()}"
    assert report.counts["jobs counted"] and report.counts["jobs optimal"]
    assert report.counts["audit exports"]


def test_remote_run_needs_only_addresses_commands_and_the_standard_library(cluster, tmp_path):
    process_id = cluster.replicas[0].process.pid
    options = ["--cluster", cluster.cluster_file, "--seconds", "2", "--job-seconds", "0.5"]
    options += ["--addresses", *(replica.address for replica in cluster.replicas)]
    options += ["--fault", f"kill -STOP {process_id}", f"kill -CONT {process_id}"]
    subprocess.run([*BARE_SCRIPT, "record", *options, "--output", tmp_path / "run"], check=True)
    result = subprocess.run(
        [*BARE_SCRIPT, "check", tmp_path / "run", "--no-audit"], capture_output=True, text=True
    )
    assert result.returncode == 0, result.stderr
    assert "fault kill -STOP" in result.stdout and "jobs counted" in result.stdout


@pytest.mark.parametrize("count_error, exit_code", [(0, 0), (1, 1)])
def test_observed_job_is_checked_against_its_answer(cluster, tmp_path, count_error, exit_code):
    spec = ModelSpec("count", 22, 1)
    model_path = write_model(tmp_path, spec)
    job_id = run_json(cluster, "submit", model_path, "--count")["job_id"]
    options = ["--cluster", cluster.cluster_file, "--job", job_id, "--model", model_path]
    options += ["--answer", str(get_answer(spec) + count_error), "--output", tmp_path / "run"]
    options += ["--addresses", *(replica.address for replica in cluster.replicas)]
    subprocess.run([*BARE_SCRIPT, "observe", *options], check=True)
    result = subprocess.run([*BARE_SCRIPT, "check", tmp_path / "run"], capture_output=True)
    assert result.returncode == exit_code, result.stderr
    assert json.loads(result.stdout)["counts"]["jobs counted"] == 1


def test_churn_run_replaces_workers_and_cancels_its_job(binary, tmp_path):
    model_path = Path(write_model(tmp_path, ModelSpec("blocks", 600, 1)))
    options = RunOptions(binary, 1, tmp_path / "run", fault_seconds=4.0)
    record_churn_run(options, model_path, None, lifetime_range=(1.0, 2.0))
    report = check_run(tmp_path / "run", None)
    # The run is too short for a trend.
    assert {violation.promise for violation in report.violations} <= {"growth", "progress"}
    assert report.counts["fault kill_worker"] + report.counts["fault terminate_worker"]
    assert report.counts["jobs cancelled"] + report.counts["jobs optimal"] == 1


def test_soak_checks_large_jobs_and_samples_long_lived_processes(binary, tmp_path):
    options = RunOptions(binary, 1, tmp_path / "run", 3, 25.0, 1.0, large_model_count=1)
    report = run_soak(replace(options, is_soak=True), audit_sample_size=1)
    # The run ends while caches and logs are still filling.
    violations = [violation for violation in report.violations if violation.promise != "growth"]
    assert not violations, f"{tmp_path}: {report.format_violations()}"
    assert any(name.startswith("large jobs") for name in report.counts)
    long_lived_nodes = {trend.node for trend in report.trends if trend.is_long_lived}
    assert long_lived_nodes >= {"replica-1", "worker-1", "worker-2"}
    command = [sys.executable, SCRIPT_PATH, "plot", tmp_path / "run", "--output", "soak.png"]
    subprocess.run(command, check=True, cwd=tmp_path)
    assert (tmp_path / "soak.png").read_bytes().startswith(b"\x89PNG")
