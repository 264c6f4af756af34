"""After a local restart for a smaller gap, the report compares with the previous run's solution.

With --control, the first run is left out.
"""

import re

from support.base import describe_result, require
from support.commands import require_success, run_shunter

COLUMN_COUNT = 160


def test_report_after_restart_compares_with_wrong_plan(directory, is_control):
    model, start, data_directory = (
        directory / "model.mps",
        directory / "start.sol",
        directory / "data",
    )
    require_success(run_shunter("generate", "knapsack", "--seed", 1, "--output", model))
    start.write_text("".join(f"item_{index} 0\n" for index in range(COLUMN_COUNT)))
    solve = ["solve", model, "--threads", 1, "--data-dir", data_directory]
    solve += ["--start", start, "--change-penalty", 1]
    if not is_control:
        first = require_success(run_shunter(*solve, "--gap", 0.0001))
        require(
            first["status"] == "gap_limit" and not first["is_resumable"],
            f"the first run must end at its gap without open nodes: {first}",
        )
    expected_count = require_success(run_shunter(*solve, "--gap", 0))["plan"][
        "changed_variable_count"
    ]
    report = directory / "report.html"
    require_success(run_shunter("report", 1, "--data-dir", data_directory, "--output", report))
    match = re.search(r"(\d+) of the \d+ variables in the starting plan", report.read_text())
    require(match, "the report has no comparison with the start")
    assert int(match[1]) == expected_count, describe_result(
        f"{expected_count} changed variables in the report, as in the status", match[0]
    )
