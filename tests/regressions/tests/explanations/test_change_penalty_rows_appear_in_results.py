"""A21: `duals` and `conflict` name only rows of the user's model."""

from support.base import require
from support.duals import explain_job, format_infeasible_split, read_duals, solve_text
from support.solves import write_solution


def solve_with_penalty(directory, text, *arguments):
    start = write_solution(directory / "start.sol", {"lease": 1})
    return solve_text(directory, text, "--start", start, "--change-penalty", 100, *arguments)


def test_duals_have_only_user_rows(directory):
    text = "Minimize\n 40 lease\nSubject To\n power: lease >= 3\nGenerals\n lease\nEnd\n"
    solve_with_penalty(directory, text)
    assert read_duals(directory, "--relaxation")[1] == {"power": 140}


def test_conflict_has_only_user_rows(directory):
    job = solve_with_penalty(directory, format_infeasible_split("Bounds\n lease <= 2\n"))
    conflict = explain_job(directory, "conflict")
    require(job["status"] == "infeasible" and not conflict["is_reduced"], conflict)
    assert conflict["rows"] == ["demand_0", "demand_1", "demand_2"]
