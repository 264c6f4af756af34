"""An Xpress .slx file is refused if a name starts with a digit or has a space."""

from pathlib import Path

from support.base import IS_CONTROL
from support.commands import run_shunter
from support.readers import assert_results

INPUT_DIRECTORY = Path(__file__).parent / "data/xpress_solution_with_escaped_names_refused"
# noqa: E402


def test_xpress_solution_with_escaped_names_refused(directory):
    stem = "control" if IS_CONTROL else "escaped"
    results = []
    for name in [f"{stem}.mps", f"{stem}.lp"]:
        result = run_shunter(
            "check", INPUT_DIRECTORY / name, INPUT_DIRECTORY / f"{stem}.slx", timeout_seconds=50
        )
        outcome = (
            result["objective"] if result.get("feasible") else result.get("error", "not feasible")
        )
        results.append((name, [34], outcome))
    assert_results(results)
