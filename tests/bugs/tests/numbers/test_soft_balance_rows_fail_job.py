"""A Markov model with penalty columns in each row ends as `failed`.

--control fixes the penalty columns at 0.
"""

from pathlib import Path

import pytest

from support.solves import run_shunter

DATA_DIRECTORY = Path(__file__).parent / "data" / "soft_balance_rows_fail_job"


@pytest.mark.parametrize("name, first_penalty_column, column_count", [("small", 53, 151)])
def test_soft_balance_rows_fail_job(
    directory, is_control, name, first_penalty_column, column_count
):
    fixings_path = directory / "penalties.fix"
    columns = range(first_penalty_column, column_count)
    fixings_path.write_text("".join(f"x{column} 0\n" for column in columns))
    options = ["--fix", fixings_path] if is_control else []
    arguments = ["solve", DATA_DIRECTORY / f"{name}.lp", "--threads", 1, *options]
    job = run_shunter(directory, *arguments, timeout_seconds=600)
    assert job["status"] == "optimal", f"objective={job['objective']} bound={job['bound']}"
