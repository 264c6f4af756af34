"""P1, P3: a job that 6533434 has presolved with a fault has valid results after the upgrade.

That version took the side 1.9999999999999998 to exclude 2. With --control, the job is a new one.
"""

import shutil
from pathlib import Path

import pytest

from support.commands import require_success, run_shunter

DATA_DIRECTORY = Path(__file__).parent / "data/job_of_earlier_version_keeps_wrong_bound"
# With x = 2 and no y, the shortages are below 10,000.
FEASIBLE_OBJECTIVE = -190_000


@pytest.fixture
def resume_job(directory, is_control):
    if not is_control:
        shutil.copytree(DATA_DIRECTORY / "stopped_job", directory / "job")
    command = [
        "solve",
        DATA_DIRECTORY / "model.lp",
        "--threads",
        1,
        "--data-dir",
        directory / "job",
    ]
    return lambda *options: require_success(run_shunter(*command, *options))


def test_job_of_earlier_version_keeps_wrong_bound(resume_job):
    job = resume_job("--time-limit", 1)
    assert job["bound"] is None or job["bound"] <= FEASIBLE_OBJECTIVE


def test_stored_bound_does_not_prove_a_gap(resume_job):
    for _ in range(2):
        job = resume_job("--gap", 0.01)
        assert (job["job_id"], job["status"]) == ("1", "gap_limit")
        assert job["bound"] <= job["objective"] <= FEASIBLE_OBJECTIVE


def repeat_finished_solve(directory, *options):
    """An invalid cut made 6533434 end this job as `optimal` at 256.5. The optimum is 151.5."""
    shutil.copytree(DATA_DIRECTORY / "finished_job", directory / "job")
    options = ["--threads", 1, "--data-dir", directory / "job", *options]
    return require_success(run_shunter("solve", DATA_DIRECTORY / "network.lp", *options))


@pytest.mark.xfail(
    reason="A stored bound stays until there is evidence against it",
    strict=True,
    raises=AssertionError,
)
def test_stored_bound_stays_until_refuted(directory):
    shutil.copytree(DATA_DIRECTORY / "finished_job", directory / "job")
    assert read_stored_job(directory)["bound"] <= 151.5


def read_stored_job(directory):
    return require_success(run_shunter("recover", "--data-dir", directory / "job"))["jobs"][-1]


def test_repeated_solve_corrects_a_stored_optimum(directory):
    for job in repeat_finished_solve(directory), read_stored_job(directory):
        assert (job["job_id"], job["status"]) == ("1", "optimal")
        assert job["bound"] <= 151.5 == pytest.approx(job["objective"])


def test_unfinished_check_keeps_the_stored_job(directory):
    job = repeat_finished_solve(directory, "--deadline", "2001-01-01T00:00:00Z")
    assert (job["status"], job["objective"], job["is_bound_inherited"]) == ("optimal", 256.5, True)


def test_start_that_refutes_a_stored_optimum_leads_to_the_true_one(directory):
    start = directory / "start.sol"
    start.write_text("=obj= 154.5\nbuy_e 23.5\nhub_to_f 10\ne_to_hub 15\nopen_e 1\nsplit 1\n")
    job = repeat_finished_solve(directory, "--start", start)
    assert (job["job_id"], job["status"], job["objective"]) == (
        "1",
        "optimal",
        pytest.approx(151.5),
    )


@pytest.mark.parametrize("name", ["wrong_count", "right_count"])
def test_repeated_solve_changes_only_a_wrong_count(directory, name):
    shutil.copytree(DATA_DIRECTORY / name, directory / "job")
    stored = read_stored_job(directory)
    options = ["--count", "--threads", 1, "--data-dir", directory / "job"]
    job = require_success(run_shunter("solve", DATA_DIRECTORY / f"{name}.lp", *options))
    assert (job["status"], job["solution_count"]) == ("counted", 7)
    assert (read_stored_job(directory) == stored) == (name == "right_count")
