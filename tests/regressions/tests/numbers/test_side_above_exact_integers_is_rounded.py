"""docs/user/formats.md, Limits: a side above 2^53 is kept exactly, or refused if integers reach it."""

import pytest

from support.commands import run_shunter

LP_MODEL = (
    "Maximize\n count\nSubject To\n big: {row}\nBounds\n count <= {upper}\nGenerals\n count\nEnd\n"
)
MPS_MODEL = """NAME big
OBJSENSE
 MAX
ROWS
 N value
 L big
COLUMNS
 count value 1 big 1000000000
RHS
 rhs big {side}
{ranges}BOUNDS
 UI bound count 1e12
ENDATA
"""


def solve_text(directory, name, text):
    (directory / name).write_text(text)
    return run_shunter("solve", directory / name, "--threads", 1, "--data-dir", directory / "data")


def assert_refused(reply):
    assert "error" in reply and '"big"' in reply["message"] and "2^53" in reply["message"], reply


@pytest.mark.parametrize(
    "row",
    [
        "13580246.79 count = 4617283908600000000",
        "13580246.79 count = 46172839086000000000",
        "1000000000 count <= 999999999999999999",
        "1000000000 count + 1 <= 1e18",
        "1000000 count + slack = 9007199254740993",
    ],
)
def test_side_above_exact_integers_is_rounded(directory, row):
    assert_refused(solve_text(directory, "model.lp", LP_MODEL.format(row=row, upper="1e13")))


@pytest.mark.parametrize(
    ("side", "ranges"), [("999999999999999999", ""), ("1e18", "RANGES\n range big 1\n")]
)
def test_rounded_side_of_mps_file_is_refused(directory, side, ranges):
    assert_refused(solve_text(directory, "model.mps", MPS_MODEL.format(side=side, ranges=ranges)))


@pytest.mark.parametrize(
    ("row", "upper", "expected"),
    [
        ("1000000000 count <= 1e18", "1e13", 10**9),
        ("13580246.79 count = 461728390860000", "1e13", 34_000_000),
        ("3 count <= 9223372036854775807", "70", 70),
        ("count + slack = 9223372036854775807", "70", 70),
    ],
)
def test_exact_or_harmless_side_is_kept(directory, row, upper, expected):
    job = solve_text(directory, "model.lp", LP_MODEL.format(row=row, upper=upper))
    assert (job["status"], job["objective"]) == ("optimal", expected), job


def test_exact_side_of_mps_file_is_kept(directory):
    job = solve_text(directory, "model.mps", MPS_MODEL.format(side="1e18", ranges=""))
    assert (job["status"], job["objective"]) == ("optimal", 10**9), job
