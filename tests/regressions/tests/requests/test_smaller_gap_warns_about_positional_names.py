"""A restart for a smaller gap warns that the names of its own solution look positional.

With --control, the names are not positional.
"""

import random

import pytest

from support.base import require
from support.commands import try_shunter

COLUMN_COUNT, ROW_COUNT = 30, 5


def format_knapsack_model(prefix):
    generator = random.Random(1)
    names = [f"{prefix}{index}" for index in range(COLUMN_COUNT)]

    def format_sum():
        return " + ".join(f"{generator.randint(100, 999)} {name}" for name in names)

    rows = "".join(f" {format_sum()} <= 5000\n" for _ in range(ROW_COUNT))
    return f"max\n {format_sum()}\nst\n{rows}bin\n {' '.join(names)}\nend\n"


@pytest.mark.parametrize("has_start_file", [False, True])
def test_smaller_gap_warns_about_positional_names(directory, is_control, has_start_file):
    prefix = "duty_" if is_control else "x"
    (directory / "model.lp").write_text(format_knapsack_model(prefix))
    (directory / "start.sol").write_text(f"{prefix}1 1\n")
    arguments = ["solve", directory / "model.lp", "--threads", 1, "--data-dir", directory / "job"]
    try_shunter(*arguments, "--gap", 0.02)
    if has_start_file:
        arguments += ["--start", directory / "start.sol"]
    job = try_shunter(*arguments, "--gap", 0)
    require(job.get("job_id") == "2", f"the search did not restart: {job}")
    warning_count = sum("positional" in warning for warning in job["warnings"])
    assert warning_count == int(has_start_file and not is_control), job["warnings"]
