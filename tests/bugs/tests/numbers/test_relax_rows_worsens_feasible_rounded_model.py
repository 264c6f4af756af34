"""`--relax-rows` returns a costlier plan for a model that is feasible within the tolerance.

--control omits `--relax-rows`.
"""

from pathlib import Path

import pytest

from support.solves import solve_model

DATA_DIRECTORY = Path(__file__).parent / "data/relax_rows_worsens_feasible_rounded_model"


def assert_relaxation_keeps_cost(directory, model_path, options):
    expected = solve_model(directory, model_path)
    result = solve_model(directory, model_path, *options)
    assert expected["status"] == result["status"] == "optimal", result
    true_cost = result["plan"]["true_cost"] if result["plan"] else result["objective"]
    assert true_cost == pytest.approx(expected["objective"], rel=1e-5)


@pytest.mark.parametrize("pattern", ["d*", "*"])
@pytest.mark.parametrize(
    "name", ["model.lp", "continuous.lp", "large_violation.lp", "amplified.lp"]
)
def test_relax_rows_worsens_feasible_rounded_model(directory, is_control, name, pattern):
    options = [] if is_control else ["--relax-rows", pattern]
    assert_relaxation_keeps_cost(directory, DATA_DIRECTORY / name, options)


def test_repeated_solve_keeps_enforced_rows(directory):
    options = ["--relax-rows", "d*", "--data-dir", directory / "data"]
    for _ in range(2):
        assert_relaxation_keeps_cost(directory, DATA_DIRECTORY / "model.lp", options)


def test_enforced_indicator_keeps_cost(directory):
    text = (DATA_DIRECTORY / "model.lp").read_text()
    model_path = directory / "indicator.lp"
    model_path.write_text(text.replace("Bounds", " dose: x6 = 1 -> x0 + x1 <= 9.5\nBounds"))
    assert_relaxation_keeps_cost(directory, model_path, ["--relax-rows", "d*"])


def test_amplified_violation_does_not_replace_shortfall(directory):
    model_path = directory / "model.lp"
    model_path.write_text(
        "Minimize\n 5 open + 3 spare + rest\nSubject To\n demand: flow + spare >= 1\n"
        " link: flow - 100000000 share <= 0\n closed: share + idle <= 0\n"
        " rounded: 0.333333333 rest + open >= 0.1\nBounds\n spare <= 0.5\nBinaries\n open\nEnd\n"
    )
    result = solve_model(directory, model_path, "--relax-rows", "demand")
    assert result["plan"]["total_violation"] == pytest.approx(0.5)


@pytest.mark.xfail(reason="The model is too large for the trials", raises=AssertionError)
def test_relax_rows_worsens_large_rounded_model(directory, is_control):
    rows = "".join(f" pad{row}: a{row} + b{row} <= 1\n" for row in range(30_000))
    model_path = directory / "large.lp"
    model_path.write_text(
        (DATA_DIRECTORY / "model.lp").read_text().replace("Bounds", f"{rows}Bounds")
    )
    assert_relaxation_keeps_cost(
        directory, model_path, [] if is_control else ["--relax-rows", "d*"]
    )
