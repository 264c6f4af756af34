"""A row side that the reader computes in floating point excludes an integer activity that the file allows."""

from pathlib import Path

from support.base import IS_CONTROL, SetupError
from support.readers import assert_results, run_shunter, solve_cases

INPUT_DIRECTORY = Path(__file__).parent / "data/range_rounding_cuts_off_integer_optimum"
# noqa: E402

EXPECTED_OBJECTIVES = {"scip_range.mps": 6, "constant.lp": 3, "equation.lp": 3}


def test_range_rounding_cuts_off_integer_optimum(directory):
    prefix = "control_" if IS_CONTROL else ""
    converted = directory / "converted.mps"
    exit_code, result, _ = run_shunter(
        directory, "convert", INPUT_DIRECTORY / f"{prefix}range.lp", converted
    )
    if exit_code != 0:
        raise SetupError(f"convert failed: {result}")
    cases = [
        (name, INPUT_DIRECTORY / (prefix + name), [], [value])
        for name, value in EXPECTED_OBJECTIVES.items()
    ]
    assert_results(solve_cases(directory, [*cases, ("converted range.lp", converted, [], [10])]))
