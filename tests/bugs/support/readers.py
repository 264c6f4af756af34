"""Checks how input files are read or refused."""

import json
import os
import subprocess

from support.base import (
    SetupError,
    get_binary,
)

REFUSED = "refused"


def run_shunter(directory, *arguments, timeout_seconds=50):
    """Returns the exit code, the JSON object on stdout, and stderr."""
    environment = {**os.environ, "TMPDIR": str(directory)}
    process = subprocess.run(
        [get_binary(), "--json", "--quiet", *map(str, arguments)],
        capture_output=True,
        text=True,
        errors="replace",
        env=environment,
        timeout=timeout_seconds,
    )
    try:
        return process.returncode, json.loads(process.stdout), process.stderr
    except json.JSONDecodeError as error:
        raise SetupError(
            f"exit code {process.returncode} without JSON: {process.stderr[-300:]}"
        ) from error


def solve_model(directory, model, *options):
    """Returns the optimal objective, another status, or REFUSED for exit code 2; then the messages."""
    exit_code, result, stderr = run_shunter(directory, "solve", model, "--threads", "1", *options)
    if exit_code == 2:
        return REFUSED, result["message"]
    if "status" not in result:
        raise SetupError(f"solve failed: {result}")
    outcome = round(result["objective"], 6) if result["status"] == "optimal" else result["status"]
    return outcome, stderr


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
