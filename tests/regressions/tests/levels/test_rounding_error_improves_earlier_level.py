"""The rounding error of a later level's plan improves no earlier level, whose limit would admit no exact point.

With --control, the rows do not conflict, so that no plan gains from a rounding error.
"""

import re

import pytest

from support.base import require
from support.commands import parse_result, require_success, run_process, run_shunter
from support.level_jobs import create_odd_split, list_objectives, write_levels, write_plan

# The component has more nonzeros than a completion solves to optimality.
CHAIN_LENGTH = 2500


def write_job_files(directory, conflict, has_integer_slacks):
    """`excess` is at least `conflict` times 1e-16, which is within the rounding error of `lower`."""
    demand = create_odd_split()
    rows = [f"scale{i}: 10000 w{i} - w{i + 1} = 0" for i in range(4)] + [f"size: w4 = {conflict}"]
    rows += [f"chain{i}: y{i} - y{i + 1} = 0" for i in range(CHAIN_LENGTH)]
    rows += ["lower: y0 + z - w0 + excess >= 1", f"upper: y{CHAIN_LENGTH} + z <= 1"]
    rows += ["open_y: y0 - 5 b <= 0", "open_z: z - 5 c <= 0", "spare: t - z <= 0"]
    rows += demand.format_rows()
    objectives = {
        "shortage": f"{demand.total_slack} + 1e12 excess",
        "first": "10 b + 3 c",
        "second": "- 10 b - 3 c + y0 + 3 z - t",
    }
    binaries, generals = [*demand.names, "b", "c"], demand.slack_names * has_integer_slacks
    values = demand.point | {f"w{i}": f"{conflict}e{4 * i - 16}" for i in range(5)}
    # The error of `y5` leaves the start to the worker of each level. Only the last level needs `t`.
    values |= {"y5": 1e-6, "z": 1, "t": 1, "c": 1}
    model_path = write_levels(directory / "model.lp", objectives, rows, binaries, generals)
    return model_path, write_plan(directory / "start.sol", values)


@pytest.mark.parametrize("has_integer_slacks", [True, False], ids=["at_bounds", "between_bounds"])
def test_rounding_error_improves_earlier_level(
    directory, monkeypatch, is_control, has_integer_slacks
):
    conflict, data_directory = 0 if is_control else 1, directory / "data"
    model_path, start_path = write_job_files(directory, conflict, has_integer_slacks)
    expected = pytest.approx([3 + conflict * 1e-4, 3, -1], abs=1e-6)
    # With a gap, the job ends without a proof of `shortage`.
    arguments = ["solve", model_path, "--threads", 1, "--gap", 1e-9, "--data-dir", data_directory]
    monkeypatch.setenv("SHUNTER_LOG", "shunter_coordinator=info")
    process = run_process(*arguments, "--start", start_path, timeout_seconds=300)
    assert list_objectives(parse_result(process)) == expected

    # Without its presolved models, the job restarts from its plan, which may have such an error.
    for blob in set(re.findall(r"presolved model job=1 blob=(\w+)", process.stderr)):
        (data_directory / f"blob-{blob}").unlink(missing_ok=True)
    require_success(run_shunter("recover", "--data-dir", data_directory, "--force"))
    job = run_shunter(*arguments, timeout_seconds=300)
    require(job["job_id"] == "2", job)
    assert list_objectives(job) == expected
