"""Rounding errors of presolve change the optimum or the count of models with numbers from 1e11 on."""

import pytest

from support.solves import solve_model

# The objective, the sections from the rows on, and the optimum.
OPTIMUM_CASES = {
    "switched_column": (
        "4 x - 6 y - z",
        "300000000000 y - 6 x + 0.986 z <= 300000000000\nBinaries\n x y z",
        -6,
    ),
    "replaceable_column": (
        "x + 2 y - 10 z",
        "1e14 x + 1e14 y - 0.003 z >= 1e14\nBinaries\n x y z",
        -7,
    ),
    "scaled_coefficient": ("x - 2 y", "400000000000.007 x - 4e11 y >= 0.007\nBinaries\n x y", -1),
    "zero_cost_ray": (
        "z",
        "100000000000001 x - 1e14 y + 5 z >= 5\n x - y + z <= 1\n x - y - z <= 0\n"
        "Generals\n x y\nBinaries\n z",
        0,
    ),
}
# The sections from the rows on, and the number of feasible points.
COUNT_CASES = {
    "scaled_side": (
        "6.58 x <= 658000000000013\nBounds\n 1e14 <= x <= 100000000000003\nGenerals\n x",
        2,
    ),
    "singleton_row": (
        "0.50001 x <= 50001000001\nBounds\n 1e11 <= x <= 100000000003\nGenerals\n x",
        2,
    ),
    "tightened_coefficient": (
        "299999999999999 x - 300000000000001 y + 9e14 z + 0.007 w >= 0.007\n"
        " y + z <= 0\nBinaries\n x y z w",
        3,
    ),
}


def write_model(directory, objective, sections):
    model_path = directory / "model.lp"
    model_path.write_text(f"Minimize\n {objective}\nSubject To\n {sections}\nEnd\n")
    return model_path


@pytest.mark.parametrize("case", OPTIMUM_CASES)
def test_large_numbers_keep_optimum(directory, case):
    objective, sections, expected = OPTIMUM_CASES[case]
    job = solve_model(directory, write_model(directory, objective, sections))
    assert (job["status"], job["objective"]) == ("optimal", expected)


@pytest.mark.parametrize("case", COUNT_CASES)
def test_large_numbers_keep_count(directory, case):
    sections, expected = COUNT_CASES[case]
    job = solve_model(directory, write_model(directory, "x", sections), "--count")
    assert (job["status"], job["solution_count"]) == ("counted", expected)
