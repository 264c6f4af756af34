"""A2: a job that 6533434 has stored with `--fix` ends as `optimal` with a point that `check` refuses.

Each `stopped_*` job ended at its deadline before presolve, and each `finished_*` job as `optimal`.
Each `gap_*` job stopped at `--gap 0.5`, with a solution and open nodes.
With --control, the job is a new one.
"""

import shutil
from pathlib import Path

import pytest

from support.commands import require_success, run_shunter, try_shunter

DATA_DIRECTORY = Path(__file__).parent / "data/upgraded_fixed_job_returns_point_that_check_refuses"


def repeat_solve(directory, model_name, fix_name, gap=0):
    options = ["--fix", DATA_DIRECTORY / fix_name, "--solution", directory / "plan.sol"]
    options += ["--gap", gap, "--threads", 1, "--data-dir", directory / "job"]
    return try_shunter("solve", DATA_DIRECTORY / model_name, *options)


@pytest.mark.parametrize("name", ["stopped_job", "finished_job"])
def test_upgraded_fixed_job_returns_point_that_check_refuses(directory, is_control, name):
    if not is_control:
        shutil.copytree(DATA_DIRECTORY / name, directory / "job")
    for _ in range(2):
        assert repeat_solve(directory, "model.lp", "fix.sol")["status"] == "infeasible"
        assert not (directory / "plan.sol").exists()


def test_replaced_job_keeps_its_solution(directory):
    shutil.copytree(DATA_DIRECTORY / "finished_job", directory / "job")
    repeat_solve(directory, "model.lp", "fix.sol")
    options = ["--data-dir", directory / "job", "--solution", directory / "stored.sol"]
    require_success(run_shunter("recover", *options))
    assert "flow 1" in (directory / "stored.sol").read_text()


@pytest.mark.parametrize(
    ("name", "model_name", "fix_name", "expected"),
    [
        ("stopped_open_job", "model.lp", "open.sol", ("1", "optimal", 50)),
        ("stopped_infeasible_job", "infeasible.lp", "fix.sol", ("1", "infeasible", None)),
        # No solution of `closed.lp` meets the rule, so `check` accepts the amplified violation.
        ("stopped_closed_job", "closed.lp", "fix.sol", ("2", "optimal", 0)),
        ("finished_closed_job", "closed.lp", "fix.sol", ("1", "optimal", 0)),
    ],
)
def test_upgrade_keeps_status_of_fixed_job(directory, name, model_name, fix_name, expected):
    shutil.copytree(DATA_DIRECTORY / name, directory / "job")
    job = repeat_solve(directory, model_name, fix_name)
    assert (job["job_id"], job["status"], job["objective"]) == expected
    if job["objective"] is not None:
        assert run_shunter("check", DATA_DIRECTORY / model_name, directory / "plan.sol")["feasible"]


@pytest.mark.parametrize(
    ("name", "fix_name", "expected"),
    [("gap_job", "fix.sol", ("2", "infeasible")), ("gap_open_job", "open.sol", ("1", "gap_limit"))],
)
def test_upgrade_checks_solution_of_fixed_job(directory, name, fix_name, expected):
    shutil.copytree(DATA_DIRECTORY / name, directory / "job")
    job = repeat_solve(directory, "split.lp", fix_name, gap=0.5)
    assert (job["job_id"], job["status"]) == expected
