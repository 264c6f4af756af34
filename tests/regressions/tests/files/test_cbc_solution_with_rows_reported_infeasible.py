"""check reports a feasible CBC solution as not feasible if the file also lists the rows."""

from pathlib import Path

from support.base import IS_CONTROL
from support.commands import run_shunter
from support.readers import assert_results

INPUT_DIRECTORY = Path(__file__).parent / "data/cbc_solution_with_rows_reported_infeasible"
# noqa: E402


def test_cbc_solution_with_rows_reported_infeasible(directory):
    name = "control.sol" if IS_CONTROL else "with_rows.sol"
    result = run_shunter(
        "check", INPUT_DIRECTORY / "model.lp", INPUT_DIRECTORY / name, timeout_seconds=50
    )
    assert_results(
        [("feasible", [True], result.get("feasible")), ("objective", [10], result.get("objective"))]
    )
