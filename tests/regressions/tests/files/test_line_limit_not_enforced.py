"""A line of 400 MiB is accepted although the stated limit is 256 MiB."""

from pathlib import Path

from support.base import IS_CONTROL
from support.commands import run_shunter
from support.readers import assert_results

INPUT_DIRECTORY = Path(__file__).parent / "data/line_limit_not_enforced"
# noqa: E402


def test_line_limit_not_enforced(directory):
    line_mebibytes = 520 if IS_CONTROL else 400
    model = directory / "long_line.lp"
    with model.open("wb") as file:
        file.write(b"Minimize\n cost: x\nSubject To\n demand: x")
        for _ in range(line_mebibytes):
            file.write(b" " * (1 << 20))
        file.write(b">= 1\nEnd\n")
    exit_code = run_shunter("inspect", model, timeout_seconds=50, temporary_directory=directory)[
        "exit_code"
    ]
    assert_results([(f"exit code for a line of {line_mebibytes} MiB", [2], exit_code)])
