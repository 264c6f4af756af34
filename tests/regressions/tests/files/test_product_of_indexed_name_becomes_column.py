"""F9, F10: a typed product is refused or multiplied out, also if a name has an index in parentheses.

With --control, the file has no header comment.
"""

import pytest

from support.readers import REFUSED, solve_model

HEADER = "\\ LP format - for model browsing. Use MPS format to capture full model detail.\n"
MODEL = """Maximize
 load(0) + 2 load(1) - 3 open(1) + spare
Subject To
 total: load(0) + load(1) + spare <= 9
 typed: {row}
Bounds
 load(0) <= 8
 load(1) <= 7
 spare <= 0
Binaries
 open(1)
End
"""


@pytest.mark.parametrize(
    ("row", "optimum"),
    [
        ("load(1) + 10*(1-open(1)) <= 4", 10),
        ("2*(load(0)+load(1)) <= 4", 4),
        ("(1/2)*load(1) <= 2", 13),
        ("load(1) - (1/2)spare <= 4", 13),
    ],
)
def test_product_of_indexed_name_becomes_column(directory, is_control, row, optimum):
    path = directory / "model.lp"
    path.write_text(("" if is_control else HEADER) + MODEL.format(row=row))
    assert solve_model(directory, path)[0] in (optimum, REFUSED)


@pytest.mark.parametrize(
    "name",
    ["load(1-2)", "(1-2)other", "open(2)-open(1)", "a/(load(1))", "open(1)(2-3)", "open(1)(spare)"],
)
def test_name_that_is_no_expression_stays_a_column(directory, name):
    path = directory / "model.lp"
    path.write_text(HEADER + MODEL.format(row=f"load(1) - {name} <= 4"))
    assert solve_model(directory, path)[0] == 16


@pytest.mark.parametrize(
    "term",
    [
        "open(1)(load(0)+load(1))",
        "3open(1)(1-load(1))",
        "open(1)(load(0)+load(1))spare",
        "open(1)(load(0)+load(1))(spare-2)",
    ],
)
def test_implicit_product_of_indexed_name_becomes_column(directory, term):
    path = directory / "model.lp"
    path.write_text(HEADER + MODEL.format(row=f"{term} <= 4"))
    assert solve_model(directory, path)[0] == REFUSED
