"""P1: a sum in parentheses that somebody types into an LP file of Gurobi is refused.

With --control, the file lacks Gurobi's header comment.
"""

import pytest

from support.readers import REFUSED, solve_model

HEADER = "\\ LP format - for model browsing. Use MPS format to capture full model detail.\n"
MODEL = """Maximize
 north + south + open
Subject To
 fleet: north + south + open <= 20
 typed: {row}
Bounds
 north <= 9
 south <= 9
Binaries
 open
End
"""


@pytest.mark.parametrize(
    ("row", "optimum"),
    [
        ("north + 10 (open - 1) <= 4", 18),
        ("(north + south)/2 <= 2", 5),
        ("abs(north - 1) <= 3", 14),
        ("north + 10*(open - 1) <= 4", 18),
        ("2*(1 - open)/3 <= 0", 19),
        ("floor(north - 1) <= 3", 14),
        ("north + 10 {open - 1} <= 4", 18),
    ],
)
def test_typed_parentheses_in_gurobi_file_become_columns(directory, is_control, row, optimum):
    path = directory / "model.lp"
    path.write_text(("" if is_control else HEADER) + MODEL.format(row=row))
    assert solve_model(directory, path)[0] in (optimum, REFUSED)


def test_names_with_opposite_brackets_are_read(directory):
    path = directory / "model.lp"
    path.write_text(HEADER + MODEL.format(row="north + x_(1 + x_1) + x_{a,b <= 4"))
    assert solve_model(directory, path)[0] == 14
