"""Prioritized objectives, in the files that Gurobi, CPLEX and Xpress write."""

from pathlib import Path

import pytest

from support.commands import run_shunter

INPUT_DIRECTORY = Path(__file__).parent / "data/multiple_objectives"


def solve_levels(directory, name, *options):
    job = run_shunter(
        "solve", INPUT_DIRECTORY / name, *options, timeout_seconds=50, temporary_directory=directory
    )
    assert job.get("status") == "optimal", job
    assert job["objective"] == job["levels"][-1]["objective"]
    return {level["name"]: level["objective"] for level in job["levels"]}


@pytest.mark.parametrize("name", ["gurobi.lp", "xpress.lp", "control.mps"])
def test_two_levels(directory, name):
    assert list(solve_levels(directory, name).values()) == [10, 2]


@pytest.mark.parametrize(
    ("name", "staffing"),
    [("blended_gurobi.lp", -24.5), ("blended_gurobi.mps", -24.5), ("blended_cplex.lp", -23)],
)
def test_weights_constants_and_tolerances(directory, name, staffing):
    """Gurobi 13 also ends with 20.5 crews, and CPLEX 22.2, which adds the tolerances of a level, with 19."""
    assert solve_levels(directory, name) == {"tonnes": 20, "seats + wear": 4, "staffing": staffing}


def test_violation_ranks_before_all_objectives(directory):
    (directory / "fix.sol").write_text("passenger 10\ncrews 14\n")
    options = ["--fix", directory / "fix.sol", "--relax-rows", "staff"]
    expected = {"violation": 1, "tonnes": 10, "seats + wear": 20, "staffing": -18}
    assert solve_levels(directory, "blended_cplex.lp", *options) == expected


def test_operations_that_would_drop_a_level_are_refused(directory):
    for command, *options in [
        ["solve", "--relax-rows", "paths=5"],
        ["solve", "--count"],
        ["convert", directory / "model.mps"],
    ]:
        error = run_shunter(
            command,
            INPUT_DIRECTORY / "gurobi.lp",
            *options,
            timeout_seconds=50,
            temporary_directory=directory,
        )
        exit_code = error["exit_code"]
        assert exit_code == 2 and "several objectives" in error["message"], error
