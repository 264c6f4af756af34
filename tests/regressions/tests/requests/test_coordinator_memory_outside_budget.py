"""O23: the factors of a start, the caches and a reformulation fit into a coordinator's memory."""

import os
import random

import pytest

from support.base import require_programs
from support.commands import require_success
from support.limited_cluster import LimitedCluster
from support.memory import read_peak_memory_mib
from support.models import format_terms

CORES = sorted(os.sched_getaffinity(0))


def create_system_and_start(size, row_length):
    """Returns random equations, whose factors are nearly dense, and a point within 1e-8 of their solution."""
    rng, names, rows = random.Random(1), [f"x{index}" for index in range(size)], []
    point = [rng.randint(1, 9) for _ in names]
    for row in range(size):
        weights = {
            column: rng.randint(1, 9) for column in [row, *rng.sample(range(size), row_length)]
        }
        side = sum(weight * point[column] for column, weight in weights.items())
        rows.append(
            f" {format_terms(weights.values(), map(names.__getitem__, weights))} = {side}\n"
        )
    bounds = "".join(f" {name} free\n" for name in names)
    model = f"Minimize\n {' + '.join(names)}\nSubject To\n{''.join(rows)}Bounds\n{bounds}End\n"
    values = (value + rng.uniform(-1e-8, 1e-8) for value in point)
    return model, "".join(f"{name} {value!r}\n" for name, value in zip(names, values, strict=True))


def test_factors_of_start_abort_coordinator(directory):
    require_programs("prlimit")
    model, start = create_system_and_start(5000, 30)
    with LimitedCluster(directory, 384) as cluster:
        cluster.bootstrap_cluster()
        paths = cluster.write_file("model.lp", model), cluster.write_file("start.sol", start)
        job = cluster.run_command("submit", paths[0], "--start", paths[1])
        assert cluster.list_exited_replicas() == []
        assert require_success(job)["start"]["outcome"] == "pending"


def format_dense_model(row_count, cost):
    names = [f"x{index}" for index in range(1000)]
    rows = "".join(
        f" r{row}: {format_terms((1 + row * column % 97 for column in range(1000)), names)} <= 9000\n"
        for row in range(row_count)
    )
    return f"Minimize\n {cost} x0\nSubject To\n{rows}Binaries\n{' '.join(names)}\nEnd\n"


@pytest.fixture
def cluster(directory):
    """Its coordinator counts 256 MiB, and has two cores, since each thread has buffers of its own."""
    require_programs("prlimit", "taskset")
    with LimitedCluster(directory, 512) as cluster:
        cluster.prefix += ["taskset", "-c", ",".join(map(str, random.sample(CORES, 2)))]
        cluster.bootstrap_cluster()
        yield cluster


def submit_with_start(cluster, model, *options):
    start_path = cluster.write_file("start.sol", "=obj= 0\nx0 1\n")
    model_path = cluster.write_file("model.lp", model)
    return cluster.run_command("submit", model_path, "--start", start_path, *options)


def test_cached_models_exceed_coordinator_memory(cluster):
    for cost in range(1, 9):
        require_success(submit_with_start(cluster, format_dense_model(1500, cost)))
    assert read_peak_memory_mib(cluster.processes[1]) <= 256


@pytest.mark.parametrize("options", [["--change-penalty", 1], ["--relax-rows", "r1=5"]])
def test_reformulation_aborts_coordinator(cluster, options):
    require_success(submit_with_start(cluster, format_dense_model(1100, 1), *options))
    assert submit_with_start(cluster, format_dense_model(2800, 1), *options)["error"] == "too_large"
