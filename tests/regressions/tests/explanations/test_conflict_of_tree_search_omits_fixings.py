"""A conflict lists the fixed variables of its constraints."""

import pytest

from support.base import require
from support.duals import explain_job, format_infeasible_split, solve_text
from support.solves import write_solution


def list_fixed_variables(directory, text, fixings):
    job = solve_text(directory, text, "--fix", write_solution(directory / "fix.sol", fixings))
    require(job["status"] == "infeasible", job)
    bounds = explain_job(directory, "conflict")["bounds"]
    return {item["name"]: item["lower"] for item in bounds if item["lower"] == item["upper"]}


def test_conflict_of_tree_search_omits_fixings(directory):
    fixings = {"lease": 0}
    assert list_fixed_variables(directory, format_infeasible_split(), fixings) == fixings


@pytest.mark.parametrize(
    "section",
    [
        " link: duty = 1 -> hours <= 2\nBounds\n hours <= 9\nBinaries\n duty\n",
        " total: duty + hours <= 9\nSOS\n choice: S1:: duty:1 hours:2\n",
    ],
)
def test_conflict_lists_fixings_of_logical_constraint(directory, section):
    text = f"Minimize\n duty + hours + other\nSubject To\n{section}End\n"
    fixings = {"duty": 1, "hours": 3}
    assert list_fixed_variables(directory, text, fixings) == fixings
