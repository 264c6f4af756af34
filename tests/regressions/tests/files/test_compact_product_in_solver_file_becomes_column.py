"""F9, F10: a product with parentheses that is typed into a solver's LP file is refused or multiplied out.

With --control, the file has no header comment.
"""

import pytest

from support.readers import REFUSED, solve_model

HEADER = "\\ LP format - for model browsing. Use MPS format to capture full model detail.\n"
MODEL = """Maximize
 load[0] + 2 load[1] - 3 open
Subject To
 total: load[0] + load[1] <= 9
 typed: {row}
Bounds
 load[0] <= 8
 load[1] <= 7
Binaries
 open
End
"""


@pytest.mark.parametrize(
    ("row", "optimum"),
    [
        ("load[1] + 10*(1-open) <= 4", 10),
        ("2*(load[0]+load[1]) <= 4", 4),
        ("(load[0]+load[1])/2 <= 2", 8),
        ("load[1]*(1 - 0.5) <= 2", 13),
        ("load[1](1 - 0.5) <= 2", 13),
        ("load[1]/(2) <= 2", 13),
        ("2*abs(load[1]) <= 8", 13),
    ],
)
def test_compact_product_in_solver_file_becomes_column(directory, is_control, row, optimum):
    path = directory / "model.lp"
    path.write_text(("" if is_control else HEADER) + MODEL.format(row=row))
    assert solve_model(directory, path)[0] in (optimum, REFUSED)


def test_names_with_operator_and_parentheses_are_read(directory):
    path = directory / "model.lp"
    path.write_text(
        HEADER + MODEL.format(row="load[1] + open(-1) + speed(km/h)/2 + ICE-1(open) <= 4")
    )
    assert solve_model(directory, path)[0] == 13
