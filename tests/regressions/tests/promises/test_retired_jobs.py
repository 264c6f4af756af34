"""P1 to P3, J8: a job of commit 6533434 keeps its data and claims nothing, and its command starts a successor.

`data/retired_jobs.json` has what `recover` of commit d1d5aa71 reports for each directory. The journal
describes each bug under the name of its data directory. Never regenerate either.
"""

import hashlib
import json
import shutil
import subprocess
from pathlib import Path

import pytest

from support.base import get_binary, require
from support.commands import require_success, run_shunter

TESTS_DIRECTORY = Path(__file__).parents[1]
WRONG_BOUND = "job_of_earlier_version_keeps_wrong_bound"
CHECKED_PLAN = "repeated_proof_replaces_checked_plan_with_worse"
OTHER_PENALTY = "repeated_proof_uses_other_default_penalty"
OWN_START = "repeated_start_fails_upgraded_solve"
FIXED = "upgraded_fixed_job_returns_point_that_check_refuses"
ROUNDED = "upgrade_discards_valid_rounded_solution"
REFORMULATED = "upgrade_resumes_reformulated_model"
INVALID_JOB = f"{ROUNDED}/invalid_solution"
SLOW_FIXED_JOB = "upgrade_rule_search_blocks_fixed_job/stopped_job"
# The arguments of `solve` for each data directory. A model that takes long has a limit.
COMMANDS = {
    f"{WRONG_BOUND}/stopped_job": "model.lp --gap 0.01",
    f"{WRONG_BOUND}/finished_job": "network.lp",
    f"{WRONG_BOUND}/wrong_count": "wrong_count.lp --count",
    f"{WRONG_BOUND}/right_count": "right_count.lp --count",
    "repeated_proof_confirms_contradicted_optimum/finished_job": "model.lp",
    f"{CHECKED_PLAN}/finished_job": "model.lp",
    f"{CHECKED_PLAN}/finished_cutoff_job": "model.lp --cutoff 4",
    f"{CHECKED_PLAN}/finished_fixed_job": "model.lp --fix fix.sol",
    f"{CHECKED_PLAN}/finished_relaxed_job": "model.lp --fix fix.sol --relax-rows d0=1e12",
    f"{OTHER_PENALTY}/finished_job": "model.lp --relax-rows demand",
    f"{OTHER_PENALTY}/finished_cutoff_job": "model.lp --relax-rows demand --cutoff 2e7",
    f"{OWN_START}/finished_job": "model.lp --start start.sol",
    f"{OWN_START}/finished_job_without_start": "model.lp --start start.sol",
    "smaller_gap_changes_default_penalty/stopped_job": (
        "model.lp --start start.sol --relax-rows a*=2.5 --relax-rows b*"
    ),
    "smaller_gap_replaces_checked_plan_with_worse/gap_job": "model.lp --gap 0.01",
    "stored_default_penalty_raises_cost/finished_job": "model.lp --fix fix.sol --relax-rows *",
    "unfixed_check_fails_stored_job/finished_job": "model.lp --fix fix.sol",
    "upgrade_discards_tree_of_scaled_row/margin": "margin.lp --time-limit 0.02",
    "upgrade_discards_tree_of_scaled_row/control": "control.lp --time-limit 0.02",
    SLOW_FIXED_JOB: "model.lp --fix fix.sol --time-limit 0.02",
    f"{FIXED}/stopped_job": "model.lp --fix fix.sol",
    f"{FIXED}/finished_job": "model.lp --fix fix.sol",
    f"{FIXED}/stopped_open_job": "model.lp --fix open.sol",
    f"{FIXED}/stopped_infeasible_job": "infeasible.lp --fix fix.sol",
    f"{FIXED}/stopped_closed_job": "closed.lp --fix fix.sol",
    f"{FIXED}/finished_closed_job": "closed.lp --fix fix.sol",
    f"{FIXED}/gap_job": "split.lp --fix fix.sol --gap 0.5",
    f"{FIXED}/gap_open_job": "split.lp --fix open.sol --gap 0.5",
    f"{ROUNDED}/rounded_solution": "rounded_solution.lp --gap 0.5",
    f"{ROUNDED}/equivalent_side": "equivalent_side.lp --gap 0.5",
    f"{ROUNDED}/invalid_solution": "invalid_solution.lp --gap 0.5",
    f"{ROUNDED}/indicator_side": "indicator_side.lp",
    f"{ROUNDED}/excess_charges": "week.mps --relax-rows power_* --time-limit 0",
    "upgrade_refuses_unchanged_model/decimal_range": "decimal_range.mps --time-limit 0.2",
    "upgrade_refuses_unchanged_model/integer_range": "integer_range.mps --time-limit 0.2",
    f"{REFORMULATED}/logic": "logic.lp --relax-rows cover",
    f"{REFORMULATED}/integer_range": "integer_range.lp",
}
# The default penalty of `--relax-rows`, which only the stored objective includes.
STORED_PENALTIES = {
    f"{OTHER_PENALTY}/finished_job": 1e6,
    f"{OTHER_PENALTY}/finished_cutoff_job": 1e6,
    "smaller_gap_changes_default_penalty/stopped_job": 1e6,
    f"{ROUNDED}/excess_charges": 1e7,
    f"{REFORMULATED}/logic": 1e6,
}
# These hold whatever a new job of the same binary reports.
KNOWN_RESULTS = {
    f"{WRONG_BOUND}/finished_job": {"status": "optimal", "objective": 151.5},
    f"{WRONG_BOUND}/wrong_count": {"status": "counted", "solution_count": 7},
    f"{WRONG_BOUND}/right_count": {"status": "counted", "solution_count": 7},
    f"{OWN_START}/finished_job": {"status": "optimal", "objective": 7988.706077},
    f"{OWN_START}/finished_job_without_start": {"status": "optimal", "objective": 7988.706077},
    f"{OTHER_PENALTY}/finished_job": {"status": "optimal", "objective": 3_000_005},
    f"{OTHER_PENALTY}/finished_cutoff_job": {"status": "optimal", "objective": 3_000_005},
    "unfixed_check_fails_stored_job/finished_job": {"status": "optimal"},
    f"{WRONG_BOUND}/stopped_job": {"status": "gap_limit"},
    f"{ROUNDED}/equivalent_side": {"status": "gap_limit"},
    f"{FIXED}/gap_open_job": {"status": "gap_limit"},
    f"{FIXED}/stopped_job": {"status": "infeasible"},
    f"{FIXED}/finished_job": {"status": "infeasible"},
    f"{FIXED}/gap_job": {"status": "infeasible"},
    f"{FIXED}/stopped_infeasible_job": {"status": "infeasible"},
    f"{FIXED}/stopped_closed_job": {"status": "infeasible"},
    f"{FIXED}/finished_closed_job": {"status": "infeasible"},
    f"{ROUNDED}/rounded_solution": {"status": "infeasible"},
    f"{ROUNDED}/indicator_side": {"status": "optimal", "objective": 1290},
    f"{REFORMULATED}/logic": {"status": "optimal", "objective": 12805.4},
    f"{FIXED}/stopped_open_job": {"status": "optimal", "objective": 50},
    f"{REFORMULATED}/integer_range": {"status": "optimal", "objective": 2},
}


@pytest.fixture
def copy_job(directory, monkeypatch):
    """Returns a function that copies a job with its files to `job`, and returns its command."""

    def copy_files(name):
        (source,) = TESTS_DIRECTORY.glob(f"*/data/{name}")
        shutil.copytree(source.parent, directory, dirs_exist_ok=True)
        monkeypatch.chdir(directory)
        Path(source.name).rename("job")
        if "week.mps" in COMMANDS[name]:
            run_shunter(
                "generate", "rail", "--variables", 1500, "--seed", 7, "--output", "week.mps"
            )
        return ["solve", *COMMANDS[name].split(), "--threads", 1]

    return copy_files


def read_stored_job():
    """Returns the status of job 1, and the hash of its solution file."""
    command = ["recover", "--data-dir", "job"]
    job, solution_hash = require_success(run_shunter(*command))["jobs"][0], None
    if job["objective"] is not None:
        require_success(run_shunter(*command, "--job", 1, "--solution", "retired.sol"))
        solution_hash = hashlib.sha256(Path("retired.sol").read_bytes()).hexdigest()[:16]
    return {**job, "solution_hash": solution_hash}


def assert_plan_is_no_worse(job, retired, stored_penalty):
    sign = -1 if job["model"]["is_maximization"] else 1
    objective = job["plan"]["true_cost"] if job["objective"] is None else job["objective"]
    charge = stored_penalty * job["levels"][0]["objective"] if stored_penalty else 0
    assert sign * (objective - retired["objective"]) + charge <= 1e-9 + 1e-15 * charge


@pytest.mark.parametrize("name", COMMANDS)
def test_job_keeps_its_data_and_its_successor_has_the_result_of_a_new_job(copy_job, name):
    command, retired = copy_job(name), read_stored_job()
    assert retired["status"] in ["unverified", "time_limit"]
    assert [retired[field] for field in ["bound", "gap", "solution_count"]] == [None] * 3
    expected = json.loads((TESTS_DIRECTORY / "promises/data/retired_jobs.json").read_text())[name]
    assert {
        field: {**retired, **retired["earlier_result"]}[field] for field in expected
    } == expected

    start = (
        ["--start", "retired.sol"] if retired["solution_hash"] and "--start" not in command else []
    )
    new_job = require_success(run_shunter(*command, *start))
    for _ in range(2):
        job = require_success(run_shunter(*command, "--data-dir", "job", "--solution", "plan.sol"))
        assert (job["job_id"], job["status"]) == ("2", new_job["status"])
        assert (job["start"] or {}).get("outcome") == (new_job["start"] or {}).get("outcome")
        for field, value in KNOWN_RESULTS.get(name, {}).items():
            assert job[field] == pytest.approx(value)
        if job["status"] in ["optimal", "gap_limit"]:
            sign = -1 if job["model"]["is_maximization"] else 1
            assert sign * (job["bound"] - new_job["objective"]) <= 1e-6
            assert sign * (new_job["bound"] - job["objective"]) <= 1e-6
        if job["status"] == "infeasible":
            assert name in KNOWN_RESULTS and not Path("plan.sol").exists()
        elif job["objective"] is not None and "--relax-rows" not in command:
            checked = run_shunter("check", command[1], "plan.sol")
            assert checked["feasible"]
            assert checked["objective"] == pytest.approx(job["objective"], abs=1e-6)
        if retired["solution_hash"] and job["status"] != "infeasible" and name != INVALID_JOB:
            assert_plan_is_no_worse(job, retired, STORED_PENALTIES.get(name))
    assert read_stored_job() == retired


def test_wrong_bound_of_a_stopped_job_proves_no_gap(copy_job):
    """With x = 2, which that version excluded, the objective is below -190,000."""
    job = run_shunter(*copy_job(f"{WRONG_BOUND}/stopped_job"), "--data-dir", "job")
    assert job["bound"] <= job["objective"] <= -190_000


@pytest.mark.parametrize(
    "name",
    [f"{ROUNDED}/equivalent_side", f"{WRONG_BOUND}/finished_job"],
)
def test_successor_has_the_valid_solution_before_any_search(copy_job, name):
    job = run_shunter(*copy_job(name), "--data-dir", "job", "--deadline", "2001-01-01T00:00:00Z")
    assert (job["status"], job["bound"]) == ("time_limit", None)
    assert job["objective"] == pytest.approx(read_stored_job()["objective"], rel=1e-12)


@pytest.mark.parametrize(
    "replacement",
    [(">= 7.1", ">= 7.1000001"), ("0.2 z", "0.2000001 z"), ("y >= 5", "y >= 6"), (">= 4", ">= 5")],
)
def test_successor_has_the_numbers_of_the_file_and_refuses_others(copy_job, replacement):
    command = [*copy_job(f"{REFORMULATED}/logic"), "--time-limit", 0]
    text = Path("logic.lp").read_text()
    Path("logic.lp").write_text(text.replace(*replacement))
    job = require_success(run_shunter(*command, "--data-dir", "job"))
    assert job["model"]["hash"] == run_shunter(*command)["model"]["hash"]
    Path("logic.lp").write_text(text)
    assert "different model" in run_shunter(*command, "--data-dir", "job")["message"]


def test_successor_of_a_fixed_job_stops_at_sigterm(copy_job):
    copy_job(SLOW_FIXED_JOB)
    command = [get_binary(), "solve", "model.lp", "--fix", "fix.sol", "--threads", "1"]
    command += ["--data-dir", "job", "--json"]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True) as process:
        require(any("repeats the search" in line for line in process.stderr), "no successor")
        process.terminate()
        result = json.loads(process.communicate(timeout=60)[0])
    assert (process.returncode, result.get("status")) == (0, "cancelled"), result
