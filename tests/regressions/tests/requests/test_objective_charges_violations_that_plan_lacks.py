"""With --relax-rows, `objective` must be the cost of the solution file plus the penalties of its violations."""

import collections
import signal
import subprocess
import time

import pytest

from support.base import ACTIVE_STATUSES
from support.cluster import Cluster
from support.commands import require_success

PENALTY, ROW_PREFIX = 1e7, "power_"


def compute_objective(mps_text, solution_text):
    """Returns the cost plus the penalties for the shortfalls of the relaxed rows, which are all `>=`."""
    values = {name: float(value) for name, value in map(str.split, solution_text.splitlines())}
    activities, sides, section = collections.defaultdict(float), {}, None
    for line in mps_text.splitlines():
        name, *fields = line.split()
        section = section if line[0] == " " else name
        for row, value in (
            zip(fields[::2], fields[1::2], strict=False) if "'MARKER'" not in fields else []
        ):
            if section == "COLUMNS":
                activities[row] += float(value) * values.get(name, 0)
            elif section == "RHS" and row.startswith(ROW_PREFIX):
                sides[row] = float(value)
    return values["=obj="] + PENALTY * sum(
        max(0, side - activities[row]) for row, side in sides.items()
    )


def replace_with_worse_plan(cluster, job_id):
    """Offers the job's plan with one more leased locomotive, and returns the true cost before and after."""
    before = cluster.api.get_json(f"/v1/jobs/{job_id}/solution")
    values = collections.defaultdict(int, map(str.split, before["text"].splitlines()))
    values["lease_E42"] = int(values["lease_E42"]) + 1
    start = cluster.write_file(
        "worse.sol", "".join(f"{name} {value}\n" for name, value in values.items())
    )
    after = cluster.run_command("update", job_id, "--start", start)
    return before["job"]["plan"]["true_cost"], (after.get("plan") or {}).get("true_cost")


@pytest.fixture
def cluster(directory):
    with Cluster(directory, command_timeout_seconds=90) as cluster:
        cluster.bootstrap_cluster()
        yield cluster


def test_objective_charges_violations_that_plan_lacks(cluster, is_control):
    (worker,), solution_count = cluster.start_workers(1, thread_count=2), 0
    for seed in (2, 1, 3):
        model = cluster.directory / "rail.mps"
        subprocess.run(
            [
                cluster.binary,
                "generate",
                "rail",
                "--variables",
                "20000",
                "--seed",
                str(seed),
                "--output",
                model,
            ],
            check=True,
            capture_output=True,
        )
        relaxation = [] if is_control else ["--relax-rows", f"{ROW_PREFIX}*={PENALTY}"]
        status = require_success(
            cluster.run_command("submit", model, "--time-limit", 6, *relaxation)
        )
        path = f"/v1/jobs/{status['job_id']}"
        while status["status"] in ACTIVE_STATUSES:
            previous, status = (
                status,
                cluster.api.get_json(f"{path}?revision={status['revision']}&timeout=1"),
            )
            if status["objective"] == previous["objective"]:
                continue
            worker.send_signal(signal.SIGSTOP)
            time.sleep(0.05)
            solution, solution_count = cluster.api.get_json(f"{path}/solution"), solution_count + 1
            expected, actual = (
                compute_objective(model.read_text(), solution["text"]),
                solution["job"]["objective"],
            )
            if abs(actual - expected) > 1e-6 * abs(expected):
                print(
                    "true cost before and after `update --start` with a costlier plan:",
                    *replace_with_worse_plan(cluster, status["job_id"]),
                )
                raise AssertionError(
                    f"expected: objective {expected} for the solution file; actual: {actual}"
                )
            worker.send_signal(signal.SIGCONT)
    assert solution_count > 0
