"""P1: a reversed LP inequality and the unlabelled row below it are read as one range row."""

import pytest

from support.solves import solve_model


def solve_rows(directory, rows):
    model_path = directory / "model.lp"
    model_path.write_text(f"Maximize\n 3 a + 2 b\nSubject To\n a + b <= 10\n {rows}\nEnd\n")
    return solve_model(directory, model_path)


def test_lp_reversed_row_absorbs_next_row(directory):
    result = solve_rows(directory, "5 >= a\n - b >= -3")
    assert result.get("error") == "bad_file"
    assert "give each row a label" in result["message"]


@pytest.mark.parametrize(
    ("rows", "expected"),
    [
        ("a <= 5\n - b >= -3", 21),
        ("first: 5 >= a\n second: - b >= -3", 21),
        ("range: 5 >= a\n - b >= -3", 27.5),
        ("5 >= a - b >= -3", 27.5),
        ("5 >= a\n + b >= -3", 15),
    ],
)
def test_unambiguous_rows_are_read(directory, rows, expected):
    assert solve_rows(directory, rows)["objective"] == expected
