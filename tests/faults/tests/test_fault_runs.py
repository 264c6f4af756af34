"""The quick fixed subset of the fault runs. Together they inject every replica fault."""

import os
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from pathlib import Path

import pytest

from faultcheck.local_run import RunOptions, record_local_run
from faultcheck.replica_faults import REPLICA_FAULT_WEIGHTS
from faultcheck.report import check_run

SCHEDULES = {
    "crashes": (3, "kill_minority pause_minority terminate_minority kill_all override_barrier"),
    "partitions": (
        3,
        "isolate_minority cut_one_way cut_one_link drop_connections delay_links lose_quorum",
    ),
    "disks": (5, "take_snapshot damage_minority tempt_stale_majority fill_disk"),
    "membership": (3, "replace_replica grow_cluster overlap_faults"),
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
    # -S hides the installed packages.
    script = [sys.executable, "-S", Path(__file__).parents[1] / "check_faults.py"]
    options = ["--cluster", cluster.cluster_file, "--seconds", "2", "--job-seconds", "0.5"]
    options += ["--addresses", *(replica.address for replica in cluster.replicas)]
    options += ["--fault", f"kill -STOP {process_id}", f"kill -CONT {process_id}"]
    subprocess.run([*script, "record", *options, "--output", tmp_path / "run"], check=True)
    result = subprocess.run(
        [*script, "check", tmp_path / "run", "--no-audit"], capture_output=True, text=True
    )
    assert result.returncode == 0, result.stderr
    assert "fault kill -STOP" in result.stdout and "jobs counted" in result.stdout
