"""Checks how input files are read or refused."""

from support.base import SetupError
from support.commands import parse_result, require_json, run_process

REFUSED = "refused"


def solve_model(directory, model, *options):
    """Returns the optimal objective, another status, or REFUSED for exit code 2; then the messages."""
    arguments = ["solve", model, "--threads", 1, *options]
    process = run_process(*arguments, timeout_seconds=50, temporary_directory=directory)
    result = require_json(parse_result(process))
    if result["exit_code"] == 2:
        return REFUSED, result["message"]
    if "status" not in result:
        raise SetupError(f"solve failed: {result}")
    outcome = round(result["objective"], 6) if result["status"] == "optimal" else result["status"]
    return outcome, process.stderr


def solve_cases(directory, cases):
    """Solves each (label, model, options, accepted outcomes). Returns (label, accepted, actual) for each."""
    return [
        (label, accepted, solve_model(directory, model, *options)[0])
        for label, model, options, accepted in cases
    ]


def assert_results(results):
    """Each result is (label, accepted values, actual value)."""
    assert results
    assert [result for result in results if result[2] not in result[1]] == []
