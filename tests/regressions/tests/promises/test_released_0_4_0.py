"""The directories that 0.4.0 wrote open whole, and their unfinished jobs continue.

The archive has three replicas that were killed during job 8, each with a snapshot and later entries,
and four local solves. Beside them is what 0.4.0 reported for each. Never regenerate it.
Job 8 has a root state of each kind, and `local-restarted` has a restarted tree.
"""

import json
import tarfile
from pathlib import Path

import pytest

from support.audits import assert_not_refuted
from support.base import rerun_in_network_namespace, wait_until
from support.commands import require_success, run_shunter
from support.stored_cluster import StoredCluster

ARCHIVE_PATH = Path(__file__).with_name("data") / "released_0_4_0.tar.xz"
FIELDS = ["name", "status", "objective", "bound", "node_count", "open_node_count", "solution_count"]
POINT_COUNT = 6_597_546
LEVEL_OPTIMA = [1209, 57515.5]
MODELS = {
    "week": ["rail", "--variables", 2000, "--seed", 1, "--week", 2, "--changed-percent", 2],
    "crew": ["crew", "--duties", 1500, "--duties-per-train", 7, "--seed", 1],
    "knapsack": ["knapsack", "--items", 60, "--rows", 5, "--seed", 1],
}


def assert_same_job(job, expected):
    assert [job[field] for field in FIELDS] == [expected[field] for field in FIELDS]
    assert job["warnings"] == expected["warnings"]


def assert_levels_are_optimal(job):
    assert job["status"] == "optimal"
    assert [level["objective"] for level in job["levels"]] == pytest.approx(LEVEL_OPTIMA)


def assert_progress_is_kept(job, earlier):
    assert job["job_id"] == earlier["job_id"] and job["status"] != "failed"
    assert earlier["bound"] <= job["bound"] <= job["objective"] <= earlier["objective"]


def test_cluster_opens_whole_and_continues(request, directory):
    if rerun_in_network_namespace(request):
        return
    with StoredCluster(directory, ARCHIVE_PATH) as cluster:
        for replica_id in cluster.replica_ids:
            cluster.start_coordinator(replica_id)
        wait_until(
            lambda: cluster.try_command("status").get("cluster_version", 0) > 5, 120, "the rise"
        )

        def run(*arguments):
            return require_success(cluster.run_command(*arguments, timeout_seconds=600))

        stored = {job["job_id"]: job for job in read_json(directory / "jobs.json")["jobs"]}
        for job, expected in zip(run("jobs")["jobs"], stored.values(), strict=True):
            assert_same_job(job, expected)
        for path in (directory / "solutions").iterdir():
            run("solution", path.stem, "--solution", directory / path.name)
            assert (directory / path.name).read_text() == path.read_text()
        for job_id, pool in read_json(directory / "pools.json").items():
            assert run("pool", job_id) == pool
        run("audit", 1, "--output", directory / "audit.jsonl")
        assert_not_refuted(directory / "audit.jsonl")

        cluster.start_worker(thread_count=2)
        for job_id in "8", "6":
            run("resume", job_id, "--time-limit", stored[job_id]["elapsed_seconds"] + 4)
            assert_progress_is_kept(run("wait", job_id), stored[job_id])
        assert run("wait", 9)["gap"] <= 0.03
        run("resume", 4)
        assert run("wait", 4)["solution_count"] == POINT_COUNT
        run("resume", 5)
        assert_levels_are_optimal(run("wait", 5))


def read_json(path):
    return json.loads(path.read_text())


@pytest.fixture
def repeat_solve(directory, monkeypatch):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)
    monkeypatch.chdir(directory)
    for name, options in MODELS.items():
        require_success(run_shunter("generate", *options, "--output", f"{name}.mps"))

    def solve(name, *arguments):
        """Returns the new status, and the one that 0.4.0 stored."""
        (expected,) = read_json(directory / f"{name}.json")["jobs"]
        (stored,) = require_success(run_shunter("recover", "--data-dir", name))["jobs"]
        assert_same_job(stored, expected)
        options = ["--data-dir", name, "--threads", 2]
        job = require_success(run_shunter("solve", *arguments, *options, timeout_seconds=600))
        assert job["job_id"] == "1"
        return job, expected

    return solve


def test_finished_solve_keeps_its_proof(repeat_solve):
    assert_same_job(*repeat_solve("local-finished", "knapsack.mps", "--pool-size", 5))


def test_count_continues_its_tree(repeat_solve):
    job, _ = repeat_solve("local-count", "count.lp", "--count")
    assert (job["status"], job["solution_count"]) == ("counted", POINT_COUNT)


def test_second_level_continues(repeat_solve):
    options = ["--fix", "no-leases.csv", "--relax-rows", "power_*"]
    assert_levels_are_optimal(repeat_solve("local-levels", "week.mps", *options)[0])


def test_restarted_tree_continues(repeat_solve):
    assert_progress_is_kept(*repeat_solve("local-restarted", "crew.mps", "--time-limit", 3))
