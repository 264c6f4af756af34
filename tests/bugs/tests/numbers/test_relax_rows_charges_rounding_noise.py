"""`--relax-rows` reports violated rows and a higher optimum for a feasible model with 12-digit numbers.

--control omits `--relax-rows`.
"""

from pathlib import Path

import pytest

from support.solves import run_shunter

DATA_DIRECTORY = Path(__file__).parent / "data" / "relax_rows_charges_rounding_noise"


@pytest.mark.parametrize("name", ["hours", "transport"])
@pytest.mark.parametrize("has_cutoff", [False, True])
def test_relax_rows_charges_rounding_noise(directory, is_control, name, has_cutoff):
    arguments = ["solve", DATA_DIRECTORY / f"{name}.lp", "--threads", 1]
    objective_limit = run_shunter(directory, *arguments)["objective"] + 1
    options = [] if is_control else ["--relax-rows", "*"]
    options += ["--cutoff", objective_limit] if has_cutoff else []
    job = run_shunter(directory, *arguments, *options)
    assert job["status"] == "optimal"
    assert job["objective"] <= objective_limit


@pytest.mark.parametrize(
    "name, expected",
    [
        ("timetable", 1659.68),
        ("commitment", 35090.61),
        ("negative_charges", 7458.96),
        ("amplified_charges", 5649.71),
    ],
)
def test_rounded_fixings_raise_penalized_optimum(directory, name, expected):
    options = ["--fix", DATA_DIRECTORY / f"{name}.fix", "--threads", 1]
    job = run_shunter(directory, "solve", DATA_DIRECTORY / f"{name}.lp", *options)
    assert job["objective"] == pytest.approx(expected, abs=0.01)


@pytest.mark.xfail(
    reason="A bound includes the charges for the rounding", strict=False, raises=AssertionError
)
def test_start_improves_optimum_of_rounded_fixings(directory):
    model_path = DATA_DIRECTORY / "pruned_plan.lp"
    arguments = ["solve", model_path, "--fix", model_path.with_suffix(".fix"), "--threads", 1]
    started = run_shunter(directory, *arguments, "--start", model_path.with_suffix(".sol"))
    objectives = [run_shunter(directory, *arguments)["objective"], started["objective"]]
    assert objectives == pytest.approx([7393.25, 7393.25], abs=0.01)
