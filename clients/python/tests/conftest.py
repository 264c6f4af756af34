"""A real cluster, started from the binary in SHUNTER_BINARY or PATH."""

import json
import os
import random
import select
import signal
import subprocess
import time
import tomllib
from pathlib import Path

import pytest

import shunter
from shunter.solver import find_binary

# Only a hang reaches this timeout.
TIMEOUT_SECONDS = 120
SMALL_MODEL = (Path(__file__).parents[3] / "examples/small.lp").read_text()


class Cluster:
    def __init__(self, directory, worker_count):
        self.file = directory / "cluster.toml"
        options = [f"--data-dir={directory}", f"--workers={worker_count}", "--threads=1", "--json"]
        self.process = subprocess.Popen([find_binary(), "up", *options], stdout=subprocess.PIPE)
        if not select.select([self.process.stdout], [], [], TIMEOUT_SECONDS)[0]:
            self.__exit__()
            raise TimeoutError(f"`up` was not ready within {TIMEOUT_SECONDS} s")
        self.nodes = json.loads(self.process.stdout.readline())["processes"]
        self.client = shunter.Client(self.file)
        self.token = (directory / "credentials/api.token").read_text().strip()
        replicas = tomllib.loads(self.file.read_text())["replicas"]
        self.urls = [f"https://{replica['address']}" for replica in replicas]

    def __enter__(self):
        return self

    def __exit__(self, *exception_details):
        with self.process:
            self.process.terminate()

    def find_leader_index(self):
        return self.client.get_cluster()["leader_id"] - 1

    def signal_nodes(self, indices, signal_number):
        for index in indices:
            os.kill(self.nodes[index]["pid"], signal_number)

    def pause_followers(self):
        follower_indices = {0, 1, 2} - {self.find_leader_index()}
        self.signal_nodes(follower_indices, signal.SIGSTOP)
        return follower_indices

    def wait_for_solution(self, job_id):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        for job in self.client.watch_job(job_id):
            assert time.monotonic() < deadline, job
            if job.objective is not None:
                return job
        raise AssertionError(f"job {job_id} ended without a solution")


@pytest.fixture(autouse=True, scope="session")
def require_binary():
    assert find_binary(), "build shunter, and set SHUNTER_BINARY or add it to PATH"


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), worker_count=2) as cluster:
        yield cluster


@pytest.fixture
def cluster(tmp_path):
    """A cluster that the test may damage."""
    with Cluster(tmp_path / "cluster", worker_count=1) as cluster:
        yield cluster


@pytest.fixture(params=["local", "cluster"])
def location(request):
    """The options that select where a solve runs."""
    if request.param == "local":
        return {"threads": 1}
    return {"cluster": request.getfixturevalue("shared_cluster").file}


@pytest.fixture
def small_model(tmp_path):
    path = tmp_path / "small model.lp"
    path.write_text(SMALL_MODEL)
    return path


@pytest.fixture
def endless_rows():
    """A market split problem: solutions come at once, and no search proves the optimum."""
    generator = random.Random(1)
    return [[generator.randrange(100) for _ in range(80)] for _ in range(9)]


@pytest.fixture
def endless_model(tmp_path, endless_rows):
    items = [f"item_{index}" for index in range(80)]
    slacks = [f"slack_{row}" for row in range(9)]
    lines = ["Minimize", " + ".join(slacks), "Subject To"]
    for slack, weights in zip(slacks, endless_rows, strict=True):
        terms = " + ".join(f"{weight} {item}" for weight, item in zip(weights, items, strict=True))
        lines.append(f"{terms} + {slack} = {sum(weights) // 2}")
    path = tmp_path / "endless.lp"
    path.write_text("\n".join([*lines, "Binary", *items, "End"]))
    return path


@pytest.fixture(autouse=True, scope="session")
def isolate_commit_marks(tmp_path_factory):
    os.environ["XDG_STATE_HOME"] = str(tmp_path_factory.mktemp("state"))
