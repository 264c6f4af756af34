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


@pytest.mark.xfail(
    reason="only a last term of the form `COLUMN)` shows the parentheses",
    raises=AssertionError,
    strict=True,
)
@pytest.mark.parametrize(
    ("row", "optimum"),
    [
        ("north + 10 (open - 1) <= 4", 18),
        ("(north + south)/2 <= 2", 5),
        ("abs(north - 1) <= 3", 14),
    ],
)
def test_typed_parentheses_in_gurobi_file_become_columns(directory, is_control, row, optimum):
    path = directory / "model.lp"
    path.write_text(("" if is_control else HEADER) + MODEL.format(row=row))
    assert solve_model(directory, path)[0] in (optimum, REFUSED)
