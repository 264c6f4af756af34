"""A stored job keeps its proof and its tree, unless a wrong answer of its version can have touched it.

The archive has the models and the directories of local solves. Never regenerate it. Version 0.2.0 wrote
`side`, `coefficient` and `bound`, and 0.3.0 the others. `converted_side` is `side` after a start of 0.3.0.
"""

import tarfile
from pathlib import Path

import pytest

from support.commands import require_success, run_shunter

ARCHIVE_PATH = Path(__file__).with_name("data") / "released_solves.tar.xz"


@pytest.fixture(autouse=True)
def extract_solves(directory, monkeypatch):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)
    monkeypatch.chdir(directory)


def read_stored_job(name):
    return require_success(run_shunter("recover", "--data-dir", name))["jobs"][0]


def repeat_solve(name, *options):
    arguments = [f"{name}.lp", "--data-dir", name, "--threads", 2, *options]
    return run_shunter("solve", *arguments, timeout_seconds=300)


def assert_successor_corrects_result(name, options, optimum):
    stored = read_stored_job(name)
    assert (stored["status"], stored["bound"]) == ("unverified", None)
    job = repeat_solve(name, *options)
    assert (job.get("job_id"), job.get("status")) == ("2", "optimal"), job
    assert job["objective"] == pytest.approx(optimum, abs=1e-6, rel=1e-8)
    assert read_stored_job(name)["earlier_result"] == stored["earlier_result"]


@pytest.mark.parametrize(
    ("name", "options", "optimum"),
    [
        ("epoch", [], 0),
        ("ore", ["--relax-rows", "stock"], 2 * 56 / 0.0003),
        ("charges", ["--relax-rows", "power_*"], 200),
        (
            "penalty",
            ["--start", "penalty.sol", "--change-penalty", 1000, "--cutoff", 858.91],
            858.91,
        ),
    ],
)
def test_wrong_result_is_withdrawn(name, options, optimum):
    assert_successor_corrects_result(name, options, optimum)


@pytest.mark.parametrize(
    ("name", "optimum"), [("side", 403), ("converted_side", 403), ("coefficient", 103)]
)
def test_upgrade_keeps_optimum_of_model_with_allowances(name, optimum):
    assert_successor_corrects_result(name, [], optimum)


@pytest.mark.xfail(strict=True, reason="0.2.0 stored the bound 4.9999993 as 5")
def test_upgrade_keeps_optimum_beyond_integer_bound():
    assert_successor_corrects_result("bound", [], 403)


def test_file_retires_job_with_snapped_bound():
    job = repeat_solve("bound")
    assert (job.get("job_id"), job.get("status"), job.get("objective")) == ("2", "optimal", 403), (
        job
    )
    stored = read_stored_job("bound")
    assert (stored["status"], stored["is_resumable"]) == ("unverified", False)


@pytest.mark.parametrize(
    ("old_text", "new_text", "job_id"),
    [("4.9999993", "4.9999999", "1"), ("4.9999993", "4", None), ("y <= 50", "y <= 49", None)],
)
def test_other_file_does_not_retire_job(old_text, new_text, job_id):
    path = Path("bound.lp")
    path.write_text(path.read_text().replace(old_text, new_text))
    assert repeat_solve("bound").get("job_id") == job_id
    assert read_stored_job("bound")["status"] == "optimal"


def test_count_continues_its_tree():
    assert read_stored_job("count")["solution_count"] == 686_598
    job = repeat_solve("count", "--count")
    assert (job["job_id"], job["status"], job["solution_count"]) == ("1", "counted", 6_597_546)
    assert job["warnings"] == []


def test_weekly_job_keeps_its_bound():
    stored = read_stored_job("rail")
    assert (stored["objective"], stored["bound"]) == (151_433, 91_628.78721429524)
    options = ["--variables", 2500, "--seed", 6, "--output", "rail.mps"]
    require_success(run_shunter("generate", "rail", *options))
    job = run_shunter("solve", "rail.mps", "--data-dir", "rail", "--time-limit", 0)
    assert (job["job_id"], job["warnings"]) == ("1", [])
    assert job["objective"] <= stored["objective"] and job["bound"] >= stored["bound"]


def test_active_job_with_levels_restarts_from_its_plan():
    limit_seconds, job = 0, {"objective": None}
    while job["objective"] is None:
        job = repeat_solve("levels", "--relax-rows", "power", "--time-limit", limit_seconds)
        assert job["job_id"] == "1" and "restarted" in job["warnings"][0], job
        assert job["plan"]["true_cost"] <= 7 and job["plan"]["total_violation"] == 2
        limit_seconds = 2 * limit_seconds + 1
    assert job["objective"] <= 7
