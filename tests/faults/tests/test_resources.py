"""The growth check passes on flat and on oscillating series, and fails on a leak."""

import sys

import pytest
from helpers import wait_until

from faultcheck.churn_check import check_gap_progress, list_churn_trends
from faultcheck.cluster import Node
from faultcheck.history import History, Operation
from faultcheck.resources import (
    GROWTH_ALLOWANCES,
    check_growth,
    check_trends,
    list_trends,
    measure_node,
)

LEAKING_PROGRAM = """
import pathlib, sys, threading, time
memory = b"x" * (100 << 20)
pathlib.Path(sys.argv[1], "blob").write_bytes(memory[: 3 << 20])
files = [open(sys.executable) for _ in range(50)]
for _ in range(20):
    threading.Thread(target=time.sleep, args=[120]).start()
"""


def create_samples(metric="threads", get_value=lambda seconds: 100, process_seconds=3600):
    return [
        {
            "seconds": seconds,
            "process_id": seconds // process_seconds,
            **dict.fromkeys(GROWTH_ALLOWANCES, 100),
            metric: get_value(seconds),
        }
        for seconds in range(0, 3600, 10)
    ]


def list_violated_promises(replica_samples):
    samples = {"replica-1": replica_samples, "worker-1": create_samples()}
    return [violation.promise for violation in check_trends(list(list_trends(samples)))]


@pytest.mark.parametrize("metric", GROWTH_ALLOWANCES)
def test_leak_fails_although_the_series_oscillates(metric):
    flat = create_samples(metric, lambda seconds: min(seconds, 100 + seconds % 200))
    leaking = create_samples(metric, lambda seconds: 100 + seconds % 200 + seconds / 12)
    assert list_violated_promises(flat) == []
    assert list_violated_promises(leaking) == ["growth"]


def test_run_without_a_long_lived_replica_fails():
    assert list_violated_promises(create_samples(process_seconds=1800)) == ["harness"]


@pytest.mark.parametrize("exponent, expected_promises", [(1.0, []), (1.5, ["growth"])])
def test_churn_run_fails_on_a_rising_write_rate(exponent, expected_promises):
    replica_samples = create_samples("written_mib", lambda seconds: seconds**exponent)
    samples = {"replica-1": replica_samples, "worker-1": create_samples(process_seconds=100)}
    violations = check_growth(list(list_churn_trends(samples)))
    assert [violation.promise for violation in violations] == expected_promises


@pytest.mark.parametrize("stall_seconds, expected_promises", [(90, []), (70, ["progress"])])
def test_churn_run_fails_on_a_stalled_gap(stall_seconds, expected_promises):
    jobs = [
        {"status": "running", "elapsed_seconds": seconds, "gap": 1 / min(seconds, stall_seconds)}
        for seconds in range(1, 101)
    ]
    violations = check_gap_progress(History([Operation("list", "replica", 0, 1, "ok", jobs=jobs)]))
    assert [violation.promise for violation in violations] == expected_promises


def test_samples_show_what_a_process_holds(tmp_path):
    node = Node("worker-1", tmp_path, recorder=None)
    node.data_directory.mkdir()
    node.command = [sys.executable, "-c", LEAKING_PROGRAM, str(node.data_directory)]
    node.start()
    try:
        sample = wait_until(lambda: (sample := measure_node(node))["threads"] == 21 and sample)
    finally:
        node.kill()
    assert sample["memory_mib"] > 100 and sample["disk_mib"] == 3 and sample["open_files"] > 50
    assert measure_node(node) is None
