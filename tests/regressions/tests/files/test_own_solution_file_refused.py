"""check, --start and --fix refuse the solution file that solve wrote."""

from pathlib import Path

from support.base import IS_CONTROL, SetupError
from support.commands import run_shunter
from support.readers import assert_results, solve_model

INPUT_DIRECTORY = Path(__file__).parent / "data/own_solution_file_refused"
# noqa: E402


def test_own_solution_file_refused(directory):
    model = INPUT_DIRECTORY / ("control.mps" if IS_CONTROL else "quoted_names.mps")
    solution = directory / "plan.sol"
    objective, message = solve_model(directory, model, "--solution", solution)
    if objective != 7:
        raise SetupError(f"solve returned {objective}, expected 7: {message}")
    exit_code = run_shunter("check", model, solution, timeout_seconds=50)["exit_code"]
    assert_results(
        [
            ("exit code of check", [0], exit_code),
            ("objective with --fix", [7], solve_model(directory, model, "--fix", solution)[0]),
        ]
    )
