"""F15, O14: no request within the stated limits ends a coordinator by exhausting its memory."""

import gzip
import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.base import require
from support.cluster import Cluster
from support.commands import require_success
from support.memory import read_peak_memory_mib

MEMORY_LIMIT_BYTES = 512 << 20
TIMEOUT_SECONDS = 600


def write_model(directory, column_count, prefix="x", row_count=1, row_length=1):
    """Returns the paths of a model of general integers, and of a feasible start."""
    model, start = directory / "model.lp", directory / "start.sol"
    names = [f"{prefix}{index}" for index in range(column_count)]
    row = " + ".join(names[:row_length])
    with model.open("w") as file:
        file.writelines(["Minimize\n", *(f" + {name}\n" for name in names), "Subject To\n"])
        file.writelines(f" r{index}: {row} >= 1\n" for index in range(row_count))
        file.writelines(["Generals\n", *(f" {name}\n" for name in names), "End\n"])
    start.write_text("".join(f"{name} 3\n" for name in names))
    return model, start


def write_large_start(directory):
    path = directory / "large.sol.gz"
    with gzip.open(path, "wt", compresslevel=1) as file:
        file.write("x0 3\n")
        file.writelines(f"{index:0100}_ 1\n" for index in range(1_900_000))
    return path


def create_command(kind, cluster):
    directory = cluster.directory
    if kind == "nonzeros":
        return "submit", write_model(directory, 100, row_count=120_000, row_length=100)[0]
    if kind == "relaxed_rows":
        return "submit", write_model(directory, 1, row_count=600_000)[0], "--relax-rows", "*=1"
    model, start = write_model(directory, 400_000)
    if kind == "change_penalty":
        return "submit", model, "--start", start, "--change-penalty", 123456789.1
    if kind == "update":
        return "update", cluster.submit_job(model), "--start", write_large_start(directory)
    return "submit", model, f"--{kind}", write_large_start(directory)


@pytest.mark.parametrize(
    "kind", ["nonzeros", "relaxed_rows", "change_penalty", "start", "fix", "update"]
)
def test_large_request_is_refused(directory, kind):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.start_coordinator(1, prefix=["prlimit", "--core=0", f"--data={MEMORY_LIMIT_BYTES}"])
        require_success(cluster.run_command("bootstrap"))
        cluster.wait_until_healthy()
        result = cluster.try_command(
            *create_command(kind, cluster), timeout_seconds=TIMEOUT_SECONDS
        )
        assert (result.get("error"), cluster.list_exited_replicas()) == ("too_large", []), result
        model, start = write_model(directory, 50_000)
        cluster.submit_job(model, "--start", start, "--change-penalty", 1)


def restart_coordinator(cluster):
    """Returns a new process, whose caches are empty."""
    cluster.stop_node(1)
    process = cluster.start_coordinator(1)
    cluster.wait_until_healthy(timeout_seconds=TIMEOUT_SECONDS)
    return process


def test_audit_export_is_not_held_in_memory(directory):
    # MPS repeats the long name of a column for each of its entries.
    model, _ = write_model(directory, 100, "x" * 1000, row_count=2000, row_length=100)
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.submit_job(model, "--audit")
        model.unlink()
        process = restart_coordinator(cluster)
        status, body = cluster.api.send_request(
            1, "GET", "/v1/jobs/1/audit", timeout_seconds=TIMEOUT_SECONDS
        )
        require(status == 200 and len(body) > 200_000_000, f"status {status}, {len(body)} bytes")
        assert json.loads(body[-200:].splitlines()[-1])["type"] == "end"
        assert read_peak_memory_mib(process) < 150


def test_concurrent_solution_requests_share_one_model(directory):
    model, start = write_model(directory, 300_000, "x" * 40)
    start.write_text(f"=obj= 1\n{'x' * 40}0 1\n")
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.submit_job(model, "--start", start)
        process = restart_coordinator(cluster)

        def fetch_solution(_):
            path = "/v1/jobs/1/solution.sol"
            return cluster.api.send_request(1, "GET", path, timeout_seconds=TIMEOUT_SECONDS)

        with ThreadPoolExecutor(100) as pool:
            assert set(pool.map(fetch_solution, range(100))) == {(200, start.read_bytes())}
        assert read_peak_memory_mib(process) < 150
