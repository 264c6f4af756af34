"""Flip one bit of a cost in the presolved model in a worker's cache directory, while that worker runs the job."""

import os
import random
import signal
import struct
import time
from pathlib import Path

from support.commands import run_shunter
from support.up import UpCluster

ROW_COUNT, COLUMN_COUNT, ROW_LENGTH = 60, 3000, 200


def write_model(path):
    """Write a set cover problem, and return its distinct costs."""
    rng = random.Random(1)
    costs = [value / 64 for value in rng.sample(range(640, 6400), COLUMN_COUNT)]
    rows = [
        f" r{row}: "
        + " + ".join(f"x{j}" for j in rng.sample(range(COLUMN_COUNT), ROW_LENGTH))
        + " >= 1"
        for row in range(ROW_COUNT)
    ]
    objective = [f" + {cost} x{j}" for j, cost in enumerate(costs)]
    path.write_text(
        "\n".join(
            [
                "Minimize",
                " cost:",
                *objective,
                "Subject To",
                *rows,
                "Binaries",
                *(f" x{j}" for j in range(COLUMN_COUNT)),
                "End\n",
            ]
        )
    )
    return costs


def wait_for_presolved_blob(directory):
    """Return the second cached blob. The first is the original model."""
    deadline = time.time() + 30
    while len(paths := list(directory.glob("*.blob"))) < 2:
        assert time.time() < deadline, f"{directory} has no presolved model after 30 s"
        time.sleep(0.001)
    return max(paths, key=lambda path: path.stat().st_mtime_ns)


def flip_cost_bit(path, costs):
    """Multiply the first of `costs` that the file contains by 256."""
    contents = path.read_bytes()
    offset = (
        next(
            offset
            for offset in (contents.find(struct.pack("<d", cost)) for cost in costs)
            if offset >= 0
        )
        + 6
    )
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(bytes([contents[offset] ^ 0x80]))


def test_corrupt_worker_cache_gives_wrong_optimum(directory, is_control):
    model_path, solution_path = directory / "model.lp", directory / "optimum.sol"
    costs = write_model(model_path)
    expected = run_shunter(
        "solve",
        model_path,
        "--threads",
        2,
        "--data-dir",
        directory / "local",
        "--solution",
        solution_path,
        timeout_seconds=120,
    )
    assert expected["status"] == "optimal", expected
    lines = map(str.split, solution_path.read_text().splitlines())
    used_costs = sorted(
        costs[int(name[1:])] for name, value in lines if name.startswith("x") and float(value) == 1
    )
    with UpCluster(directory / "cluster", "--workers", 1, "--threads", 2) as cluster:
        worker = next(node for node in cluster.nodes if node["role"] == "worker")
        cluster.start_node("submit", "submit", model_path)
        blob_path = wait_for_presolved_blob(Path(worker["data_dir"]))
        os.kill(worker["pid"], signal.SIGSTOP)
        try:
            if not is_control:
                flip_cost_bit(blob_path, used_costs)
        finally:
            os.kill(worker["pid"], signal.SIGCONT)
        status = cluster.poll_status(
            1, lambda status: status.get("status") not in (None, "queued", "running"), 40
        )
    is_broken = status["bound"] is not None and status["bound"] > expected["objective"] + 1e-4
    assert not (is_broken), (
        f"expected a bound of at most {expected['objective']}, actual {status['status']} with objective {status['objective']} and bound {status['bound']}"
    )
